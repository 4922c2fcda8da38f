# Two values of a checked step came from one worker alone

**Found by** reading the checked step for values that neither a second computation nor a checksum from another worker covers, and then planting a wrong value in each.
Ten planted cases ran to the end of a step without an error. The bit-flip campaign could not find the first, because its model's mask has less than the 1 KiB that the injector requires. The weekly model's has 4 KiB.

**Cause.** Both come from saving work in the checked step.

| Value | Why nothing covered it |
|---|---|
| The mask of the embedding chunks whose sums one machine of a pair sends | The trainer's check ends before the selection, and the transfers' checksum begins after it. One flipped bit dropped or doubled a chunk's sums. |
| A fetched row, which its owner rounds from the master weights | The owner took the checksum from the rounded values. One request now serves a slice and its check, so both read the same wrong row. The serial check had fetched again, which found an error that did not repeat. |

**Fix.** Each machine of a pair adds the checksum of its share, times the size of the pair, minus that of all its sums. The total is 0 only if the shares make up what every partner has computed, so this also compares the partners' sums.
An owner passes the requests on with its totals, and the first replica states the checksum of the served rows from its own state. Neither adds a hop to a step. Neither names a suspect.

Reading the rows twice on the owner would have been shorter, but a faulty core gives the same wrong value twice.

**Tests.** `tests/step/test_single_deciders.py`.
