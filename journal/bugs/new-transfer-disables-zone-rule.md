# A vote's transfer disabled the rule for zones

**Found by** the model check, once it combined zones with transfers as the product did. The simulator repeats it with the product's leader. It was not run on real processes.

**How it showed.** Six machines in three zones have three voters. The voters change, and then one old voter's disk and the store are rolled back. Two outdated voters
normally wait for the other zones. After one of them had transferred its vote, even if it came back, they alone moved the saved step from 60 to 20.

**Cause.** The [fix for departed zone members](new-released-zone-members.md) ignored all of `zone_members` after any transfer. The model restated that step without the exception.

**Fix.** `find_missing_zone_readers` omits only the machines whose vote another one holds. The leader and the model both pass it the transfers.

**Rejected.** Waiting for each vote's holder: it can be in another zone, whose loss would then count as that of two.

**Cost.** A leader must know the transfer of each departed machine, where any one sufficed. Otherwise that machine counts as absent.

**Tests.** `test_vote_transfer_between_outdated_voters_of_three_zones_makes_no_quorum` fails without the fix, and the model's `zones_transfer_store_and_disk` (26,907 states) catches the old rule.
With two transfers, four machines and a faulty store passed (8,577 states); six machines with a rollback were stopped unfinished. The model checks the loss of a zone
only after transfers within a zone, because it lets a vote move to any machine.
