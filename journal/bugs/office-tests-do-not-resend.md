# The tests of the JSON API fail at the first 503

**Found by** `OnlineTransactionTest`, whose set-up once got "shard 3 has no reachable leader" from a cluster without a fault, at a load above 100.

**Cause.** A call fails when its shard's leader has not answered for 2.5 s, and the protocol tells clients to resend. The SDKs and the commands do, but the tests' `ApiCaller` did not. We did not find what delayed that leader.

**Fix.** `ApiCaller` resends a request that gets the status 503, for up to 30 s. The three classes that inject faults and expect that status use `withoutResends`, so they are unchanged.
The other classes no longer notice a single needless 503. The simulation's scripts, whose time is virtual, still do.
