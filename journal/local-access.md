# Keeping other users and monitoring out

## Problem

Any local user could `export` and `stop` a `train` through its loopback port. Outputs followed the process's
umask. The certificate that Prometheus needed was a full member's.

## Loopback ports

| Option | Verdict |
|---|---|
| A token or automatic credentials in the run directory | Breaks `curl` and `status URL` for the owner, and hand-started workers. |
| Unix sockets | Breaks every URL. |
| The peer's uid from `/proc/net/tcp` | Each read lists all sockets, and 1,000 workers have tens of thousands. |
| The peer's uid from `sock_diag` | Chosen: one hash lookup, and nothing changes for the owner. |

Two answers of the kernel look valid and are not. A socket that its owner has closed can report uid 0, so a client
could send `POST /v1/stop`, close, and pass for root: inode 0 is refused. And a lookup without a matching connection
returns a listener on that port: the ports of the answer are compared. Any error refuses the peer, and each start
checks the mechanism on a connection to itself.

Only listeners check. A client does not check who owns the port that it dials.

## The read-only certificate

A second certificate from the cluster's authority would need a role check on every port, and etcd, which trusts
`ca.pem`, would admit it. It also could not be added to existing credentials, whose authority's key is discarded.
With its own authority, only the coordinator's port trusts it, and that port has an allowlist of two paths.

## File modes

`os.umask` in the command line would have missed the Python API, and changing it there would affect the caller's
process. So `files.py` passes the mode at creation. One environment variable relaxes it for every command, child
process and API call; an option would have been needed on ten commands.

## etcd with authentication

There were two causes. The back end sent no token. And with client certificates, the JSON gateway refuses any
certificate that has a common name, so new certificates carry an organization name instead.

## Metric names

`promtool` refuses a gauge whose name ends with `_count`. Renaming two documented metrics would have broken
dashboards. They are untyped now, which queries do not notice.
