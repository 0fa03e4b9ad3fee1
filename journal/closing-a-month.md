# Closing a month

## The problem

Finance must get the same totals for January whenever it asks. The feed had no times, and a finished decision kept none.
An index that stamped what it read would give other rows after each rebuild.

## Whose time

| Option | Verdict |
| --- | --- |
| The bank's booking date | Most answers carry none, and a late statement would reopen a month. |
| The ledger's time of a fact | A fact can reach a lane late, so closing a period would need every shard's word. |
| The latest time in any of the lane's commands | The first design. A leader whose calendar is unsettled issues all the same, so one wrong clock would have pinned the lane to 2100. |
| That, capped by the board's date | The same calendar decides when a payout is too old to send, and the board's date is no rule's input today. |
| **A time that only news moves, and that a majority of the replicas' calendars have reached** | Chosen. |

These were judged on paper; only the last was built.

`Command.Dated` wraps any news for the book, so a new kind of news is dated without knowing it. A decision is dated by its leader, or by the book if that is later.
It does not move the book's time. After a crash the book can be ahead of the lane, so a batch that is applied again keeps its stored time.

An idle lane's time stands still. A command each second would grow the journal for ever, so the index asks for one only when a question needs a later time than the lane has.
An answer therefore covers only what is closed, even for a period that has not ended, and an export's cursor can be a time.

A wrong guess: that every event comes from news. A limit stops a payout as it is logged, under a book's time that may be hours old. Readers date such an event no earlier than its decision.

## What a total counts

| Option | February, after January's 100 came back | Verdict |
| --- | --- | --- |
| Decisions logged in the period, by their present outcome | nothing, and January changes | It never closes. |
| Each change moves its amount from one outcome to another | paid -100, returned 100 | Neither figure of a busy month is on a bank's statement. |
| **The same, but what comes back stays paid** | returned 100 | Chosen: `paid` is the debits, and `returned` the credits. |

Totals of adjoining periods add up. The price is that an unfinished outcome, or an undone return, can have a negative line.

## Checks

A client paid 10,220 payouts while each of three replicas in turn was frozen and killed, and the index was killed three times and frozen. Another closed the period so far, 150 times.
All 150 answers were the same afterwards, and again after a damaged file had made the index rebuild. The totals equalled the bank's. None of 246 searches lacked a payout that was 5 s old; 102 requests got 503.

## What it costs

A record of the feed has six more bytes, and an empty key for each page that it touches, by which a look-up finds its last event.
If a majority of a lane's replicas start with a date in the future, rows keep that date until it comes. A lane that loses its newest outcomes on every replica records them again at a later time.
