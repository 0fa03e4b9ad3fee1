# A forgotten transfer could be freed while its file lay in an `outbox`

## Found by

Reading, when [the same fault at the bank's own gateway](forgotten-transfer-sent-after-ruling.md) was mended. A test then showed it.

## How it showed

After a rollback, a ruling reached a gateway that did not serve the file bank, and was recorded. The file could still leave, and the
receipt be paid again.

## Cause

Nothing says which bank a forgotten attempt was for, so a gateway asked all of its own rails. It did not know that there were
others.

## Fix

A shard's answer to an enrolment names every bank that was ever served by files. A gateway that lacks one's directory leaves the
ruling to another, unless the person overrules the bank.

## Cost

If no gateway serves all the file banks, one must be given them first. A shard that went back to before a file bank's first
enrolment knows of it again only once one of its gateways runs.

## Test

`DoubtsTest.aForgottenAttemptIsRuledOnOnlyWhereEveryFileBanksDirectoryIs` and
`EnrolmentsTest.aGatewayLearnsOfAFileBankThatOnlyAnotherServes`.
