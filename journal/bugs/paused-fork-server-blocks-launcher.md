# A paused fork server blocked the launcher of `train` for 30 s

**Found by** a lead of the independent test of the last cluster fixes. With both servers paused, three killed workers took 68 s to restart.

**Cause.** The launcher waits for a server's reply, and meanwhile restarts nothing and forwards no signal. The timeout allows for a starved host.

**Fix.** It checks every second whether the server is paused, as it does for a worker, and replaces it after two such checks.

**Test.** `test_paused_server_is_replaced_before_the_reply_timeout`.

**Cost.** None.
