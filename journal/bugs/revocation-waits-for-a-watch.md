# `token revoke` had no effect while a restored lane waited for a watch

**Found by** independent testing of [the gate on restored lanes](restored-lane-acts-before-it-is-whole.md).

**How it showed.** The command exited 3, and the token worked again as soon as the lane had caught up.

**Cause.** A revocation names a token's secret, which a backup may not know. So it was refused unless some lane was whole.

**Fix.** It then sets a ban, which revokes every token of that name that was made by that time. A lane takes a ban even while it is behind, since settings merge in any order.
A new token is dated after any ban of its name. The command still exits 3, as nothing can yet tell a mistyped name, or a lost token that a fast clock dated ahead.

**Cost.** One small setting for each name that was ever banned.

**Test.** `RestoredLaneTest.aLaneThatIsBehindRevokesEvenATokenThatItHasYetToLearnOf`.
