"""The version of this release. The build reads it from here."""

VERSION = "0.3.0"
UNREPORTED_VERSION = "0.1.0"  # of every earlier release; their messages have no version


def find_version_problem(role: str, version: str, own_role: str) -> str | None:
    """Return why a process of role and version cannot join the cluster of this process."""
    if version == VERSION:
        return None
    return (
        f"the {role} has exactring {version}, but the {own_role} has exactring {VERSION}; install "
        "the same release on all machines"
    )
