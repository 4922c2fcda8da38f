"""check_health.py PORT CREDENTIALS: exit with 0 if this pod's coordinator answers /healthz."""

import sys
from http.client import HTTPSConnection
from pathlib import Path

from exactring.cluster.network.credentials import load_client_context

port, credentials = sys.argv[1:]
connection = HTTPSConnection("127.0.0.1", int(port), context=load_client_context(Path(credentials)))
connection.request("GET", "/healthz")
http_status = connection.getresponse().status
sys.exit(0 if http_status == 200 else f"GET /healthz returned {http_status}")
