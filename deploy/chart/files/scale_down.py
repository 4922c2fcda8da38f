"""scale_down.py JOB RESOURCE/NAME...: once JOB has completed or failed, scale the others to 0."""

import os
import ssl
import sys
import time
from pathlib import Path

import httpx

ACCOUNT_DIRECTORY = Path("/var/run/secrets/kubernetes.io/serviceaccount")
POLL_INTERVAL_S = 2


def send_request(method: str, group: str, path: str, body: dict | None = None) -> dict:
    namespace = (ACCOUNT_DIRECTORY / "namespace").read_text()
    token = (ACCOUNT_DIRECTORY / "token").read_text()  # the kubelet rotates it
    url = httpx.URL(
        scheme="https",
        host=os.environ["KUBERNETES_SERVICE_HOST"],
        port=int(os.environ["KUBERNETES_SERVICE_PORT"]),
        path=f"/apis/{group}/v1/namespaces/{namespace}/{path}",
    )
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/merge-patch+json"}
    tls = ssl.create_default_context(cafile=ACCOUNT_DIRECTORY / "ca.crt")
    response = httpx.request(method, url, json=body, headers=headers, verify=tls, trust_env=False)
    return response.raise_for_status().json()


def has_job_ended(name: str) -> bool:
    conditions = send_request("GET", "batch", f"jobs/{name}")["status"].get("conditions", [])
    return any(c["type"] in ("Complete", "Failed") and c["status"] == "True" for c in conditions)


def main(job_name: str, *workloads: str) -> None:
    while True:
        try:
            if has_job_ended(job_name):
                for workload in workloads:
                    send_request("PATCH", "apps", f"{workload}/scale", {"spec": {"replicas": 0}})
                return
        except httpx.HTTPError as error:
            print(f"retrying in {POLL_INTERVAL_S} s: {error!r}", file=sys.stderr)
        time.sleep(POLL_INTERVAL_S)


if __name__ == "__main__":
    main(*sys.argv[1:])
