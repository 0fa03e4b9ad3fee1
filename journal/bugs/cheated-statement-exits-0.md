# `statement` exited 0 when the operator had been convicted of cheating about the account

**Found by** reading the defaults.

**How it showed.** The text said so, and a script read success.

**Cause.** The code spoke only of whether the list was complete, and a convicted operator's list can be.

**Fix.** Such a statement exits 4. One that is not complete still exits 1, so no script that saw a failure sees another.

**Cost.** A script must know the code.

**Test.** `web/test/crooked.test.ts`, on a withheld entry that was demanded.
