# Thousands of convictions kept a statement from being complete on a slow link

**Found by** a review of what the project's own journal and manual admit.

**How it showed.** A statement read every conviction, gave up after 10 s, and then rightly withheld its verdict. One voided window can give thousands.

**Cause.** The limit took no account of progress. And a page of 1,000 convictions could outlast its call's time-out, so that a slow link gave none at all.

**Fix.** The command and the worker's page go on for as long as they gain on the list, up to 100,000. Their pages start short, and grow only while they come quickly.

Convictions against a lost bond are free, so a convicted operator could still add more than that, or add them faster than a link carries them. Now a statement that cannot read them all asks the watches which ones matter: the first 64
that name the account, and all that cost a bond or are for a missed seal. It reads what any of them names, and saves one watch's signed word. Completeness already rests on one honest watch.

| Other way | Fails because |
| --- | --- |
| An index by tag under the certified status | Older verifiers could not read the status. |
| The board rations free convictions | It cannot tell a victim from the operator. |
| The word in every census | Every statement would change its format, for a case that needs a convicted operator. As a fallback, only flooded statements do. |
| The watch's index in memory | The operator chooses how many tags it names, so the flood would end the watch. It is on disk, and built anew at each start. |

**What remains.** In a flood, a free conviction for a withheld range is left out even if that range holds the account's slots, since it names no account. A lying watch can deny the verdict by claiming to be behind, as with a census.

**Cost.** A flooded statement takes 10 s more, and older verifiers reject its file. A watch reads every conviction once at each start.

**Test.** `WitnessedStatementTest.aSlowListOfOtherPeoplesConvictionsLeavesAStatementComplete` and the four tests after it, and `web/test/convictions.test.ts`.
