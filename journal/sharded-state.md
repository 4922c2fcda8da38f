# Sharded state with a few holders per chunk

## Problem

The state is 8 bytes a parameter: 2.4 GB for the weekly job, with a limit of 3 GiB per worker and eight
workers on a machine. Real machines gave 55-60 MB/s each, so every byte per parameter and step costs about
0.17 s for 10M dense parameters. A failure may lose only the step in flight.

## Options

| Option | Wire, bytes per dense parameter (M machines, s = packed sum, about 2) | State per worker | After a failure |
|---|---|---|---|
| Textbook all-reduce, all state everywhere | 2s | 2.4 GB | nothing to move |
| One owner per chunk, disk for recovery | s + differences | 2.4 GB / N | back to the last save |
| One owner, state shipped to replicas each step | s + 8 x 2 / M + differences | 3 x 2.4 GB / N | step in flight |
| Owner forwards the total; holders repeat the update | s + 2s / M + differences | 3 x 2.4 GB / N | step in flight |

These are calculations from the prototype's figures, not measurements of the product. The last row won:
integer updates are reproducible, so a replica needs the gradient and not the state. The first row stays
selectable as `--replicas all`; ring-shape.md has its measured figures.

## Chunk shape

First guess: runs of whole rows. A 64K-value chunk of a 2,048-wide layer is then 32 rows, and computing its
gradient on demand streams the whole delta matrix for 64 operations per byte. A 256 x 256 tile has 256. So
dense chunks are tiles, at the price that the hash order is not the tensor's row-major order.

## Placement

- Rendezvous hashing moves few chunks, but is badly balanced with the 160 dense chunks of the weekly job on
  64 machines, and nearly every triple of machines holds some chunk alone. Not built.
- Disjoint groups of three need regrouping whenever M is not a multiple of three. Not built.
- Chosen: groups of consecutive machines in name order (M groups), and a greedy assignment that keeps each
  chunk in the group that already has most of its copies, up to the mean load. Dense and embedding chunks are
  balanced separately, and so are owners inside a machine. Without that, every third chunk is owned, six
  workers take chunks in turn, and only two of them would ever own one.

## Undo

The design keeps the previous step's state until every worker has finished. That turned out to be
unnecessary. A worker finishes step k only after all holders have applied it. So if any survivor finished k,
every holder has k, at least as a pending update; if none did, all roll back. One pending update is enough. It
is adopted only if someone finished that step *in the same generation*, because only then has its checksum
been verified.

## Placement, and the chance of losing a chunk

A chunk's holders are on consecutive machines, in the order of the SHA-256 of their names. With five
machines in the order A to E and three replicas, the only *groups* of holders are ABC, BCD, CDE, DEA and EAB. M machines
form M groups, so few combinations of failures lose a chunk. The hash scatters the consecutive names of a rack.
If a share p of the machines is lost at once, some chunk loses all R holders with a probability of
about 1 - (1 - p^R)^G, where G is the smaller of the machine count and the chunk count. For a tenth of 1,000
machines that is up to 63%. The job then recomputes from a spare save.
With `--zone`, the groups span zones instead.
