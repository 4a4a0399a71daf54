# A gateway's false progress held an upload for minutes

**How it showed.** A gateway that claimed 4 MiB more every 15 s, and placed nothing, was never left.

**Found by** a model reading the client's limits.

**Cause.** Each claim renewed the client's patience.

**Fix.** All waits at the first gateway together may take 18 s more than the sending has. Keepers' signatures on each segment would not have done: a liar can really be that slow.

**Test.** `HardUploadsTest.falseProgressHoldsAnUploadUpOnlyOnce`.

**Cost.** If the keepers are much slower than the client, it leaves an honest gateway once, and sends up to 12 segments again. A gateway that takes the bytes slowly still looks like a slow link.
