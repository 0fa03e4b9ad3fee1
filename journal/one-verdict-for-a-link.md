# A joint statement is one thing

## The problem

A [link](one-link-a-worker.md) has a passbook for each account at each bank, and its statement was saved as bare lines. Each reader had its own idea of the whole. `statement` knew of a newer bank and `verify` did not, `slash` read no such file, and the page acted on one part.
Now `JointVerdict`, and `joint.ts` in the page, judge the parts together. `statement` and `verify` share their words too.

## The file

| Option | Verdict |
| --- | --- |
| A first line that describes the whole | Programs that read a statement from each line would meet another kind. |
| One object with a list of parts | The same, and a part could no longer be streamed. |
| A field in each part | Chosen. One line that is cut out of the file still says that it is one of 28. |

The field has a hash of all tags, since a count alone would take a part of another link. It has the number of banks when it was fetched, so that an older trust file cannot make it complete.
Only such parts are of version 6. A single statement stays at 5, which 0.5.0 reads.

Nobody signs which accounts are one worker's, so this shows an accident or a careless edit. Someone who rewrites the field can still drop a part.

An older file of several lines now exits 1. Passing it with a remark was considered, but the file that lacked a wage of 990.00 was just such a file.

## An account with nothing

An IBAN at 14 banks rightly has 13 empty passbooks, and a passbook does not say whose it is.

| Option | Verdict |
| --- | --- |
| The last digits of each account, after the passbooks | It would name the account truly. But `statement` of 0.5.0 refuses such a link, and workers upgrade when they choose. Links that are out would need another way anyhow. |
| The same before a second `#`, or in the query | The first is no valid address. The second shows the digits to the watch. |
| Work it out from the order | Chosen. An IBAN's passbooks stand in the banks' order, so one entry shows where its run begins. |

So the account is named by its places in the link, beside those that do have entries.
One shape is misread. A link has an IBAN at every bank, and also an IBAN at one named bank. If wrong accounts lie around that one and fill exactly a run, they pass for its other banks. With 14 banks that takes 13 such passbooks.

`statement` still exits 0, as it does for an empty single account: the list is whole.

## Not done

The entry `moved`, by which [a hold that was paid elsewhere](what-a-statement-says-is-held.md) would leave a single account's statement, is a new kind of entry for every reader. It was not built. A joint link with both accounts already subtracts it.

## What its tester found

| Bug | Fix | Test |
| --- | --- | --- |
| With a trust file from before a bank was added, an old link read as complete without that bank's wage. 0.5.0 was right. | The command read its list of banks before the board's amendments, and now does so after. | `OldTrustFileTest` |
| A link with one IBAN both at a named bank and at every bank read "nothing found". | The log keeps that IBAN's run unbroken. Links that it has made already stay so. | `PassbookMakerTest.anIbanThatIsAlsoNamedAtOneBankKeepsItsRun` |
