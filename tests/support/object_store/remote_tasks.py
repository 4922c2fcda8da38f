"""The code paths of --scheduler on threads of this process, and a policy without deletions."""

from exactring.engines.engine import LocalEngine

SCHEDULER = "tcp://127.0.0.1:1"  # never contacted


class ThreadCluster(LocalEngine):
    is_distributed = True


def use_thread_cluster(monkeypatch):
    for module in "exactring.scoring.graph", "exactring.engines.selection":
        monkeypatch.setattr(f"{module}.open_engine", lambda *_: ThreadCluster(2))


def deny_deletions(request):
    return (403, "AccessDenied") if request.kind == "DELETE" else None
