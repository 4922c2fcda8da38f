"""Where chunks are held and copied: placement, zones, archives and spare copies."""
