# Many small archives were not handed over in time

**Found by** the independent test of scale. Half of 500 archives with 15 MB in all were lost, with exit code 0.

**Cause.** All disks were listed again after every 128 chunks, and the worker exited after 25 s regardless.

**Fix.** One listing serves a whole attempt, and the timeout counts from the last progress.

**Test.** `test_both_holders_hand_over_all_of_many_small_archives` fails on e7e2432, where 38 of 500 archives had two copies on an overloaded host, and passes now.
`test_peers_list_their_disks_once_for_any_number_of_archives` counts the listings. The script passes: 500 of 500 archives in 18 s on a busy host.
