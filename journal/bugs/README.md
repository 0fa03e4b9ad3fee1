# Bugs

One entry for each bug: who found it, how it showed, its cause, the fix and its cost, and the test.

| Entry | What went wrong |
| --- | --- |
| [a-crowd-of-stops](a-crowd-of-stops.md) | Many stops at once locked every named caller out |
| [a-payouts-age-was-wrong](a-payouts-age-was-wrong.md) | Overdue payouts were sent, and new ones were stopped as too old |
| [a-replica-is-ready-without-its-objects](a-replica-is-ready-without-its-objects.md) | A new replica passed for a whole copy before it had the old history |
| [abandoned-streams-block-a-loop](abandoned-streams-block-a-loop.md) | Hanging up on 18,000 HTTP/2 streams blocked a loop for 13 s |
| [accepted-after-rejected-is-silent](accepted-after-rejected-is-silent.md) | Nobody heard when a file bank accepted a transfer that had been called unpaid |
| [accepted-after-unfunded-is-sent-again](accepted-after-unfunded-is-sent-again.md) | A transfer that its bank accepted after a shortage was sent again |
| [account-without-its-zeros-is-paid](account-without-its-zeros-is-paid.md) | An account that had lost its leading zeros was paid |
| [accounts-shared-their-days](accounts-shared-their-days.md) | One account's statements covered another's days |
| [added-lane-reopens-a-period](added-lane-reopens-a-period.md) | An added lane could put rows into a closed period |
| [added-voter-unknown-to-followers](added-voter-unknown-to-followers.md) | `member add` gave a vote to a node that the followers could not reach |
| [advice-after-cut-off-was-merged](advice-after-cut-off-was-merged.md) | A second debit that was advised after a statement's hours passed for the first |
| [advised-payment-was-never-missing](advised-payment-was-never-missing.md) | A payment that was only advised was never missing |
| [american-account-had-two-spellings](american-account-had-two-spellings.md) | A stranger's American account passed for the payee's |
| [amounts-unencrypted-on-the-logs-disks](amounts-unencrypted-on-the-logs-disks.md) | Amounts and sums lay unencrypted on a log node's disks |
| [ampersands-halt-the-gateways](ampersands-halt-the-gateways.md) | Text full of `&` halted every gateway |
| [answers-at-rest-skip-their-tenure](answers-at-rest-skip-their-tenure.md) | Some answers of a lane at rest did not wait for a tenure |
| [audit-feed-needs-an-old-signing-key](audit-feed-needs-an-old-signing-key.md) | The audit feed lost its details with an old signing key |
| [backup-from-before-a-write-off-never-catches-up](backup-from-before-a-write-off-never-catches-up.md) | A backup from before a written-off entry never catches up |
| [backup-from-before-rollback-pays-twice](backup-from-before-rollback-pays-twice.md) | A replica from before a rollback joined its shard with other contents, and paid twice |
| [backup-of-010-pays-twice-beside-empty-watches](backup-of-010-pays-twice-beside-empty-watches.md) | A ledger restored from backups of 0.1.0 paid again beside watches that had lost their marks |
| [backup-of-020-revives-undone-return](backup-of-020-revives-undone-return.md) | A return that was undone after the upgrade came back with a backup of 0.2.0 |
| [backup-of-a-running-node-as-if-stopped](backup-of-a-running-node-as-if-stopped.md) | `backup` copied a running replica as if it were stopped |
| [backup-through-link-is-empty](backup-through-link-is-empty.md) | `backup` of a linked data directory copied nothing and succeeded |
| [bank-options-were-ignored](bank-options-were-ignored.md) | A bank was sent kinds that its `kinds` left out |
| [bank-settings-were-guessed](bank-settings-were-guessed.md) | Three things about a bank were guessed |
| [bar-hands-out-followers-receipt](bar-hands-out-followers-receipt.md) | After a resumption, a look-up gave the whole receipt of a claw-back that had never been sent |
| [barred-id-paid-as-its-twin](barred-id-paid-as-its-twin.md) | A table paid the twin of a barred id |
| [batch-entry-is-called-unbacked](batch-entry-is-called-unbacked.md) | A gateway's own file, booked as one sum, was called unbacked |
| [batch-in-the-query-pays-at-once](batch-in-the-query-pays-at-once.md) | An unknown parameter was ignored, so `?batch=` paid with no approval |
| [bic-account-was-called-altered](bic-account-was-called-altered.md) | A sound debit to `BIC/NUMBER` was called altered |
| [block-back-under-another-code](block-back-under-another-code.md) | A payer's block that came back under another code rejected up to nine wages |
| [blocked-currency-account-rejects-payday](blocked-currency-account-rejects-payday.md) | A blocked account in one currency had its payday rejected |
| [blocked-payees-never-end-after-pending](blocked-payees-never-end-after-pending.md) | Blocked payees were not rejected at a bank that answers `pending` |
| [blocked-payer-in-single-reports](blocked-payer-in-single-reports.md) | A blocked payer had payments rejected or returned, one report at a time |
| [blocked-payer-rejects-a-trickle](blocked-payer-rejects-a-trickle.md) | A blocked payer had every payout rejected if they came slowly |
| [blocked-payer-rejects-or-returns-whole-file](blocked-payer-rejects-or-returns-whole-file.md) | A blocked payer's account rejected, or returned, a whole file |
| [board-and-lane-waited-for-each-other](board-and-lane-waited-for-each-other.md) | After a full stop, the board and a lane could wait for each other |
| [board-election-lets-the-last-replica-go](board-election-lets-the-last-replica-go.md) | An election on the board let a lane's last replica leave |
| [board-first-costs-the-bond](board-first-costs-the-bond.md) | Starting the board before the log, after a full stop, could cost the bond |
| [board-health-under-slow-callers](board-health-under-slow-callers.md) | A board node once answered `/health` with 503 under a crowd |
| [board-party-exhausts-watch-heap](board-party-exhausts-watch-heap.md) | One board party's endless answers halted every watch |
| [booked-rows-are-passed-over](booked-rows-are-passed-over.md) | `reconcile` passed over rows that had moved money |
| [booking-advised-twice-counted-twice](booking-advised-twice-counted-twice.md) | A booking that was advised twice counted twice |
| [booking-had-no-name](booking-had-no-name.md) | Two bookings counted as one, and one as two |
| [busy-leader-hands-over](busy-leader-hands-over.md) | A busy leader handed over to a colder replica, again and again |
| [busy-node-accepts-no-connection](busy-node-accepts-no-connection.md) | A busy node took no new connection in time |
| [busy-restart-misses-a-seal](busy-restart-misses-a-seal.md) | On a busy machine, a lane's restart outlasts its deadline |
| [callback-hangs-other-calls](callback-hangs-other-calls.md) | One call's failing callback hung another call of the Java client |
| [camt-balances-unchecked](camt-balances-unchecked.md) | `reconcile` passed a camt whose balances showed that a debit was left out |
| [camt-parser-exception](camt-parser-exception.md) | A DOCTYPE with a rare character crashed `reconcile` |
| [camt-with-hidden-debit-passes](camt-with-hidden-debit-passes.md) | A camt passed, or recorded a return, though its pages, interim balance or summary showed a missing debit |
| [camt-without-the-first-debit-records-return](camt-without-the-first-debit-records-return.md) | A payment was recorded as returned from a camt that need not hold its first debit |
| [cancel-collapse](cancel-collapse.md) | A crowd of long cancellations stopped all other work |
| [cancellation-in-doubt-is-never-finished](cancellation-in-doubt-is-never-finished.md) | A cancellation in doubt was never finished for what was uncleared or frozen |
| [cancellation-reaches-the-ledger-first](cancellation-reaches-the-ledger-first.md) | A cancellation could reach the ledger before the book, and be rolled back |
| [cancellations-starve-a-bank-file](cancellations-starve-a-bank-file.md) | Steady cancellations kept a bank file's other transfers from leaving |
| [cancelled-doubts-were-paid](cancelled-doubts-were-paid.md) | A cancelled batch was paid, if its payouts were in doubt |
| [cancelled-file-is-fetched](cancelled-file-is-fetched.md) | A cancelled payout left in a bank file that had not yet been fetched |
| [cancelled-hold-cancels-its-pay](cancelled-hold-cancels-its-pay.md) | Cancelling a hold silently cancelled the `pay` that named it |
| [cancelled-payout-paid-after-a-ruling](cancelled-payout-paid-after-a-ruling.md) | After a rollback, a ruling freed a payout that had been shown as cancelled |
| [cancelled-reads-in-doubt](cancelled-reads-in-doubt.md) | A repeat of a cancelled payout read `in_doubt` |
| [cancelled-reads-rejected-after-rollback](cancelled-reads-rejected-after-rollback.md) | After a rollback, a cancelled payout read `rejected` in look-ups alone |
| [cancelled-slot-leaves-its-twin-in-doubt](cancelled-slot-leaves-its-twin-in-doubt.md) | After a rollback, the second receipt for a cancelled slot stayed in doubt for ever |
| [cancelling-a-paid-public-part-halts-gateways](cancelling-a-paid-public-part-halts-gateways.md) | Cancelling a paid receipt by its public part halted every gateway |
| [cash-out-loses-its-priority](cash-out-loses-its-priority.md) | A cash-out whose first try failed waited behind the file |
| [catch-up-repeats-news](catch-up-repeats-news.md) | A catch-up entered again the news that its backup already had |
| [cheated-statement-exits-0](cheated-statement-exits-0.md) | `statement` exited 0 when the operator had been convicted of cheating about the account |
| [cheats-skip-payouts](cheats-skip-payouts.md) | An armed cheat never fired on `/v1/payouts` |
| [check-empty-file](check-empty-file.md) | A file with no rows passed `--check` |
| [check-execution-date](check-execution-date.md) | A pain.001 asked for a day that was over at its bank |
| [check-false-return](check-false-return.md) | `reconcile` recorded a good payment as returned, for its payee's name |
| [check-late-copy](check-late-copy.md) | A late copy of a settled file made its payout `returned` |
| [check-partial-return](check-partial-return.md) | 5.00 back of 125.50 made a payout `returned` |
| [check-provider-exports](check-provider-exports.md) | `reconcile` refused or misread payment providers' exports |
| [check-refuses-accounts-that-are-paid](check-refuses-accounts-that-are-paid.md) | `--check` left out rows that were then paid |
| [check-stripe-file-check](check-stripe-file-check.md) | `payout --check` called every Stripe account an error |
| [check-stripe-kept-500](check-stripe-kept-500.md) | Twenty stored 500s used up a bank's rate limit |
| [check-stripe-key-lacks-right](check-stripe-key-lacks-right.md) | A key that lacked one right gave wrong outcomes, in silence |
| [check-stripe-platform-refusal](check-stripe-platform-refusal.md) | A wrong key rejected a whole payday for good |
| [check-stripe-short-currency](check-stripe-short-currency.md) | One payout that could not be funded stalled its whole bank |
| [check-unicode-id](check-unicode-id.md) | One id, composed and decomposed, was paid twice |
| [check-zipped-statement](check-zipped-statement.md) | A ZIP archive was called "not UTF-8 text" |
| [class-cache-ran-other-code](class-cache-ran-other-code.md) | A class cache could run old, damaged or unfit code |
| [claw-backs-look-up-misread](claw-backs-look-up-misread.md) | Stripe's answer to a claw-back's look-up was misread |
| [claw-backs-pass-their-payment](claw-backs-pass-their-payment.md) | Claw-backs took five times their payment, or took from another account |
| [clawback-exceeds-its-ref](clawback-exceeds-its-ref.md) | A claw-back could take more than the payment that it named |
| [clawback-follows-unheard-return](clawback-follows-unheard-return.md) | A claw-back could follow a returned payment while the ledger was silent |
| [clawback-leaves-after-return](clawback-leaves-after-return.md) | A claw-back left up to 25 s after its payment was recorded as returned |
| [clawback-of-money-never-paid](clawback-of-money-never-paid.md) | A claw-back took 80.00 after its payment was cancelled |
| [client-closed-in-a-callback-hangs](client-closed-in-a-callback-hangs.md) | Closing the Java client in a callback stranded its other calls |
| [clock-step-strands-payouts](clock-step-strands-payouts.md) | After a forward step of the leader's clock, a payout was neither paid nor listed |
| [closed-stray-hid-a-later-one](closed-stray-hid-a-later-one.md) | A closed stray debit hid an equal one that was advised later |
| [closing-hid-a-later-stray](closing-hid-a-later-stray.md) | Closing a day hid an equal debit on another statement |
| [closing-hid-a-second-event](closing-hid-a-second-event.md) | `--close` hid a later event that read the same |
| [cold-cluster-on-starved-cores](cold-cluster-on-starved-cores.md) | A cold cluster on starved cores pays little while it is flooded |
| [cold-shard-skips-unlisted-pinned-watch](cold-shard-skips-unlisted-pinned-watch.md) | A cold shard opened without a witness that its trust file lacked |
| [commented-row-paid-twice](commented-row-paid-twice.md) | A paid row that was commented out was paid again |
| [common-exports-not-reconciled](common-exports-not-reconciled.md) | Clean statements with three banks' headings did not reconcile |
| [container-restart-counted-as-a-reboot](container-restart-counted-as-a-reboot.md) | A container's restart counted as a reboot |
| [converted-counts-had-no-link-sums](converted-counts-had-no-link-sums.md) | Counts that were damaged before their conversion could make a seal wait for a store |
| [copy-of-cut-off-lane-issues](copy-of-cut-off-lane-issues.md) | A copy of a lane issued while the lane was cut off from the board for 3 s |
| [counted-long-ids-are-refused-as-paid](counted-long-ids-are-refused-as-paid.md) | New rows with counted ids of 16 digits or more were refused as paid |
| [counts-and-entries-wait-for-each-other](counts-and-entries-wait-for-each-other.md) | A lane that lost its counts and some entries waited for ever, and lost the bond |
| [counts-root-wrong-for-one-seal](counts-root-wrong-for-one-seal.md) | A counts root that is wrong for only one seal convicted nobody |
| [crash-forgets-unknown-history](crash-forgets-unknown-history.md) | A crash made a replica forget that its state was of an unknown history |
| [credit-before-a-first-payment-was-a-return](credit-before-a-first-payment-was-a-return.md) | A credit from before a worker's first payment was called a return |
| [crowd-meets-a-fresh-heap](crowd-meets-a-fresh-heap.md) | A crowd's first seconds paused the log on fresh memory |
| [crowd-shuts-watch-desk](crowd-shuts-watch-desk.md) | One burst from a crowd shut every worker out of a watch's demand desk |
| [crowded-bucket-hides-a-claw-back](crowded-bucket-hides-a-claw-back.md) | A crowded bucket hid a claw-back, and the bond stood |
| [csv-dates-ignored-missing-day-passes](csv-dates-ignored-missing-day-passes.md) | A CSV statement that lacked a whole day passed |
| [cursor-beyond-the-end](cursor-beyond-the-end.md) | A cursor beyond the end read as nothing new |
| [cursor-of-a-lost-history-skips-events](cursor-of-a-lost-history-skips-events.md) | A cursor from before a restore that lost events skipped new ones |
| [cut-entries-cost-the-bond](cut-entries-cost-the-bond.md) | A file of entries that was cut short on every replica cost the bond |
| [cut-off-gateway-lists-half-the-ledger](cut-off-gateway-lists-half-the-ledger.md) | A gateway that had missed a new shard listed half the ledger |
| [cut-reference-is-called-unbacked](cut-reference-is-called-unbacked.md) | A reference that a bank had cut short read as another slot's |
| [damage-at-opening-costs-the-bond](damage-at-opening-costs-the-bond.md) | Damage that every log replica met as it opened its files cost the bond |
| [damaged-counts-cost-the-bond](damaged-counts-cost-the-bond.md) | Damage to every replica's counts or index cost the bond if history was long |
| [damaged-index-on-every-replica](damaged-index-on-every-replica.md) | Damage that every replica's writers met cost the bond |
| [damaged-index-stops-the-lane](damaged-index-stops-the-lane.md) | A lane whose index was damaged on every replica stayed stopped |
| [damaged-key-check-drops-bank](damaged-key-check-drops-bank.md) | A damaged key check in a trust file made the log drop a bank's key |
| [damaged-newest-window-stops-seals](damaged-newest-window-stops-seals.md) | A flipped bit in the newest window's records took a replica out at its next seal |
| [damaged-raft-log-on-every-replica](damaged-raft-log-on-every-replica.md) | A bad frame in the Raft log of every replica stops the group, and costs the bond |
| [damaged-record-hides-its-tile](damaged-record-hides-its-tile.md) | One damaged record made its 31 neighbours unreadable |
| [damaged-report-blocks-inbox](damaged-report-blocks-inbox.md) | One damaged report blocked the whole inbox |
| [damaged-stretch-costs-many-bonds](damaged-stretch-costs-many-bonds.md) | One damaged stretch of history cost one bond after another |
| [damaged-trust-file-halts-nodes](damaged-trust-file-halts-nodes.md) | A damaged trust file halted the running nodes that read it |
| [dashboard-hides-the-cause](dashboard-hides-the-cause.md) | The dashboard gave the wrong cause of two faults |
| [debit-passes-reconcile](debit-passes-reconcile.md) | `reconcile` passed holds and claw-backs that were paid out, and debits that it took for balances |
| [debit-under-first-header-is-skipped](debit-under-first-header-is-skipped.md) | A lone debit above a second header was passed over |
| [decide-says-retry-after-logging](decide-says-retry-after-logging.md) | The Java client said that nothing was done, of a decision that it had logged |
| [demand-says-answered-for-voided-receipt](demand-says-answered-for-voided-receipt.md) | One board node made `demand` say `answered` for a voided receipt |
| [demand-stays-open-for-ever](demand-stays-open-for-ever.md) | One board node kept `demand` waiting for ever |
| [demo-stops-at-a-pending-claw-back](demo-stops-at-a-pending-claw-back.md) | The demo stopped at a claw-back that was still pending |
| [direction-word-beside-amount-gets-tick](direction-word-beside-amount-gets-tick.md) | A pasted line got a tick with "Sent" in the field before its amount |
| [disk-guard-counts-non-voters](disk-guard-counts-non-voters.md) | The log went on issuing while two voters of three were short of disk |
| [disk-low-though-quorum-has-room](disk-low-though-quorum-has-room.md) | Listing a new node stopped a lane with `disk_low` |
| [disputes-hide-later-returns](disputes-hide-later-returns.md) | Returns that had to wait hid all later ones |
| [doctype-in-inbox-halts-gateways](doctype-in-inbox-halts-gateways.md) | One report with a DOCTYPE halted every gateway |
| [documents-disagreed](documents-disagreed.md) | The documents disagreed with each other in 19 places |
| [doubt-hides-double-debit](doubt-hides-double-debit.md) | One open doubt turned a double debit's exit code from 1 into 3 |
| [doubt-listed-at-the-next-poll](doubt-listed-at-the-next-poll.md) | A doubt was listed for a person up to 2 s after its time |
| [doubt-of-old-disks-was-lost](doubt-of-old-disks-was-lost.md) | A lane forgot that it had to ask the ledger, and paid twice |
| [doubt-reported-late-after-a-release](doubt-reported-late-after-a-release.md) | A payment read `at_bank` for up to 16 s after its gateway had given up |
| [doubt-unlisted-after-cold-start](doubt-unlisted-after-cold-start.md) | The first list of doubts after a shard's restart left some out |
| [doubted-return-read-paid](doubted-return-read-paid.md) | After a rollback, a returned payment read `paid` and was clawed back |
| [doubtful-payment-gets-tick](doubtful-payment-gets-tick.md) | The bank line of a payment in doubt got a tick |
| [down-host-skips-the-seal](down-host-skips-the-seal.md) | `down` skipped its seal while nodes without a vote were listed |
| [dropped-answers-slash-honest-operator](dropped-answers-slash-honest-operator.md) | One board node that dropped answers had an honest operator slashed |
| [dropped-rows-stayed-on-disk](dropped-rows-stayed-on-disk.md) | Rows that the index had dropped stayed on its disk, in the clear |
| [dubbeling-is-no-duplicate](dubbeling-is-no-duplicate.md) | A Dutch or Swedish word for a duplicate rejected a payment |
| [duplicate-batch-reversal-returns-whole-payday](duplicate-batch-reversal-returns-whole-payday.md) | A duplicate batch that the bank took back was recorded as a payday of returns |
| [duplicate-in-other-words-is-rejected](duplicate-in-other-words-is-rejected.md) | A rejection as "Duplizierte Zahlung" counted as final |
| [dutch-dates-ignored](dutch-dates-ignored.md) | Dates such as 20270107 were ignored under a Dutch or German heading |
| [early-grant-evidence-lost-with-leader](early-grant-evidence-lost-with-leader.md) | An early grant's evidence could be lost with its leader's disk |
| [emptied-replica-counted-without-its-objects](emptied-replica-counted-without-its-objects.md) | An emptied replica counted as caught up before it had its objects |
| [empty-account-misleads](empty-account-misleads.md) | An account with no decisions got a puzzling line under a green tick |
| [empty-return-column-returns-whole-payday](empty-return-column-returns-whole-payday.md) | `f` or `NULL` in a column about returns made a debit a return |
| [encrypted-amounts-broke-stored-data](encrypted-amounts-broke-stored-data.md) | Encrypting the amounts made the data of 0.3.0 unreadable |
| [endless-limit-hangs-call](endless-limit-hangs-call.md) | A call with an endless time limit never ended |
| [enquiries-ignore-the-longest-list](enquiries-ignore-the-longest-list.md) | Enquiries were longer than the bank allows |
| [evening-repeat-was-merged](evening-repeat-was-merged.md) | A return was recorded though a later debit was advised |
| [evidence-omits-broken-receipt](evidence-omits-broken-receipt.md) | Saved evidence left out a broken receipt |
| [evidence-saved-with-board-down-is-clean](evidence-saved-with-board-down-is-clean.md) | Evidence saved while the board was down verified as clean |
| [examples-pass-over-a-limit](examples-pass-over-a-limit.md) | The example engines reported success for a payout that waited for a person |
| [executed-hold-reads-spendable](executed-hold-reads-spendable.md) | An executed hold was refused as spendable |
| [expired-certificates-pass-status](expired-certificates-pass-status.md) | `status` found nothing wrong with expired certificates |
| [export-cursor-beyond-a-closed-period](export-cursor-beyond-a-closed-period.md) | An export with an end took a cursor from the future |
| [export-disagrees-with-the-screen](export-disagrees-with-the-screen.md) | The page's export had other dates and sums than its screen |
| [export-replaces-another-file](export-replaces-another-file.md) | `export` overwrote a file that was no export |
| [exports-of-one-day-hid-a-repeat](exports-of-one-day-hid-a-repeat.md) | Two exports of one day hid a repeat, and unnamed accounts gave a false gap |
| [failed-fetch-shown-as-gap](failed-fetch-shown-as-gap.md) | A lost connection was shown as missing decisions |
| [false-count-passes-while-a-loss-is-learnt](false-count-passes-while-a-loss-is-learnt.md) | A false count passed while the watches went past a lost window |
| [false-count-takes-every-bond](false-count-takes-every-bond.md) | One false count, voided receipt or missing entry forfeited each later bond |
| [far-leader-on-one-machine](far-leader-on-one-machine.md) | Leaders changed needlessly on a starved machine |
| [far-too-high-count-hangs-a-statement](far-too-high-count-hangs-a-statement.md) | A count that was far too high kept `statement` running |
| [fast-clock-dates-rows-ahead](fast-clock-dates-rows-ahead.md) | One fast clock dated rows in the future |
| [fast-clock-withdraws-every-file](fast-clock-withdraws-every-file.md) | A gateway with a fast clock withdrew every other's file |
| [fast-lane-hides-rows](fast-lane-hides-rows.md) | After a lane's clock ran fast, totals and `owed` were short |
| [fee-line-is-called-a-repeat](fee-line-is-called-a-repeat.md) | A fee that quoted a payment's reference was called a repeat |
| [feed-cursor-refused-after-restart](feed-cursor-refused-after-restart.md) | A true feed cursor got 400 after a restart |
| [feed-events-without-id](feed-events-without-id.md) | The feed gave events with no id, and moved past them |
| [feed-lags-behind-backlog](feed-lags-behind-backlog.md) | One bank's backlog delayed another bank's events |
| [fenced-while-its-grant-waits](fenced-while-its-grant-waits.md) | A payment was fenced while its grant waited for a witness |
| [fetch-gives-a-file-under-a-freeze](fetch-gives-a-file-under-a-freeze.md) | `fetch` gave a frozen bank's file to the transport |
| [fetch-stops-short-in-silence](fetch-stops-short-in-silence.md) | While the board was down, `amend fetch` gave a part of the amendments as all of them |
| [fetching-replica-casts-ballots](fetching-replica-casts-ballots.md) | A replica that was still fetching its objects cast ballots |
| [file-lacks-what-its-bank-needs](file-lacks-what-its-bank-needs.md) | Files left without what their bank needs |
| [file-outlasts-the-shortest-wait](file-outlasts-the-shortest-wait.md) | A long file stopped giving way to cash-outs |
| [file-status-overrides-its-counts](file-status-overrides-its-counts.md) | A file's status overrode the report's own counts |
| [file-waits-for-limited-bank](file-waits-for-limited-bank.md) | A rate-limited bank held up the other banks in a file |
| [filters-and-cursors-ignored](filters-and-cursors-ignored.md) | A filter was ignored, and an invented cursor skipped events |
| [finding-lasted-one-run](finding-lasted-one-run.md) | `reconcile` named a double debit once, and exited 0 the next day |
| [first-fixes-of-refs-left-six-holes](first-fixes-of-refs-left-six-holes.md) | The first fixes of refs and refunds left six holes |
| [first-pack-with-own-disk-never-founds](first-pack-with-own-disk-never-founds.md) | Founders with a `data_dir` of their own never formed their group |
| [first-try-outlives-its-cancellation](first-try-outlives-its-cancellation.md) | A first try paid what had been cancelled |
| [five-voters-shrink-unremarked](five-voters-shrink-unremarked.md) | `member remove` took five voters down to three without a word |
| [flawed-replicas-never-mend-each-other](flawed-replicas-never-mend-each-other.md) | Replicas that were damaged in different places never mended each other |
| [flipped-bit-in-early-file-stops-replica](flipped-bit-in-early-file-stops-replica.md) | A flipped bit in an early file stopped a ledger replica for good |
| [flood-hides-a-missed-range](flood-hides-a-missed-range.md) | A flood of convictions hid a missed range from the account whose entry it held |
| [follower-in-a-file-is-not-recalled](follower-in-a-file-is-not-recalled.md) | A replacement in an unfetched file was paid beside its first |
| [follower-waits-with-a-pressing-seal](follower-waits-with-a-pressing-seal.md) | A follower held a seal back for 1.5 s though its deadline was near |
| [footnote-mark-is-paid-as-a-digit](footnote-mark-is-paid-as-a-digit.md) | A table paid `125¹` as 1,251.00 |
| [forced-lane-never-issues-again](forced-lane-never-issues-again.md) | A lane that was forced back to before a change of windows never issued again |
| [foreign-certificate-halts-log](foreign-certificate-halts-log.md) | Another party's certificate halted the log through its peer port |
| [forfeit-takes-the-new-bond](forfeit-takes-the-new-bond.md) | The demand of `write-off --forfeit` could take a new bond |
| [forgotten-overruling-passes-to-next-gateway](forgotten-overruling-passes-to-next-gateway.md) | An overruling freed a forgotten transfer that lay in another gateway's `outbox` |
| [forgotten-transfer-freed-elsewhere](forgotten-transfer-freed-elsewhere.md) | A forgotten transfer could be freed while its file lay in an `outbox` |
| [forgotten-transfer-sent-after-ruling](forgotten-transfer-sent-after-ruling.md) | A transfer that a rollback had forgotten was freed, and left twice |
| [forgotten-unpaid-row-ruled-executed](forgotten-unpaid-row-ruled-executed.md) | `doubts settle --statement` ruled refused transfers executed |
| [format-refusal-rejects-every-file](format-refusal-rejects-every-file.md) | A file that was refused for its form rejected every payout |
| [fourth-restart-stops-the-board](fourth-restart-stops-the-board.md) | With three board nodes down, the restart of a fourth stopped the board |
| [free-convictions-hide-the-real-one](free-convictions-hide-the-real-one.md) | Free convictions hid the one about the account |
| [free-convictions-outlast-a-statement](free-convictions-outlast-a-statement.md) | Thousands of convictions kept a statement from being complete on a slow link |
| [freeze-on-a-restored-site-lifts-itself](freeze-on-a-restored-site-lifts-itself.md) | A freeze on a restored site lifted itself |
| [frozen-misfit-blocks-a-release](frozen-misfit-blocks-a-release.md) | A `pay` at a frozen bank kept a sound release waiting |
| [frozen-stopping-replica-reopens-windows](frozen-stopping-replica-reopens-windows.md) | A stopping replica that froze let the lane reserve windows again |
| [full-bucket-slashes-honest-operator](full-bucket-slashes-honest-operator.md) | 513 chosen accounts cost an honest operator every bond |
| [full-holds-halt-the-lane](full-holds-halt-the-lane.md) | A list of 34 releases halted a lane |
| [future-certificate-is-taken-up](future-certificate-is-taken-up.md) | Nodes took up a certificate that was not valid yet |
| [fuzzer-reached-a-fork-by-luck](fuzzer-reached-a-fork-by-luck.md) | The fuzzer reached the end of a fork only by luck |
| [gap-between-statements-passes](gap-between-statements-passes.md) | Money vanished between two statements, and `reconcile` exited 0 |
| [gap-between-tables-was-named-once](gap-between-tables-was-named-once.md) | A gap between tables was named only once |
| [gap-broke-no-run-of-days](gap-broke-no-run-of-days.md) | A return was recorded across a gap |
| [gateway-keeps-wrong-key-of-added-bank](gateway-keeps-wrong-key-of-added-bank.md) | A gateway kept the wrong key of an added bank |
| [gateway-slashes-during-fork-alarm](gateway-slashes-during-fork-alarm.md) | A gateway had an honest operator slashed during a fork alarm |
| [gateways-401-fails-a-cancellation](gateways-401-fails-a-cancellation.md) | A gateway's 401 was passed on as the log's, after part of a cancellation had taken effect |
| [gateways-differ-on-key-life](gateways-differ-on-key-life.md) | A gateway with a shorter key life freed a transfer that another was still sending |
| [gateways-differ-on-wait-for-seal](gateways-differ-on-wait-for-seal.md) | One gateway paid unsealed receipts to a bank that waits for the seal |
| [giving-up-took-mendable-entries](giving-up-took-mendable-entries.md) | A replica gave up entries that a peer or a watch still had |
| [glued-header-pays-hundredfold](glued-header-pays-hundredfold.md) | A second header that was glued to a row, or had a digit, was not seen |
| [green-after-conviction](green-after-conviction.md) | A conviction that came while the page loaded was missed |
| [group-shrinks-to-one](group-shrinks-to-one.md) | `member remove` took a shard down to one voter |
| [grouped-dinars-paid-a-thousandth](grouped-dinars-paid-a-thousandth.md) | `250.000` dinars were paid as 250 |
| [half-a-return-reads-as-whole](half-a-return-reads-as-whole.md) | Half a return read as a whole one |
| [half-return-advised-at-two-times](half-return-advised-at-two-times.md) | Half a return that was advised at two times was recorded as the whole |
| [held-back-doubts-are-not-listed](held-back-doubts-are-not-listed.md) | After a rollback, `doubts` lacked what the log held back |
| [held-payouts-told-wrongly](held-payouts-told-wrongly.md) | Three wrong answers about payouts that a limit or a batch held |
| [hold-after-a-release-in-one-list](hold-after-a-release-in-one-list.md) | In one list, a hold that followed a release was cancelled or barred |
| [hold-at-its-bank-reads-unsent](hold-at-its-bank-reads-unsent.md) | A hold that was at a slow bank was answered `not_sent` |
| [holds-delay-backlog-of-pay](holds-delay-backlog-of-pay.md) | Waiting holds delayed a bank's ordinary payouts |
| [holds-exceed-their-payment-together](holds-exceed-their-payment-together.md) | Several holds on one payment exceeded it together |
| [id-as-date-or-decimal-paid-twice](id-as-date-or-decimal-paid-twice.md) | A paid table was paid again after its ids became dates, lost decimals or were misread |
| [id-in-other-letter-case-paid-twice](id-in-other-letter-case-paid-twice.md) | A table paid `payRun-7` again as `PAYRUN-7` |
| [id-not-found-under-missing-locale](id-not-found-under-missing-locale.md) | Under a locale that is not installed, an id with an accent was not found |
| [id-through-a-double-paid-twice](id-through-a-double-paid-twice.md) | A paid table was paid again after a script had read its ids as numbers |
| [id-with-plainer-letters-paid-twice](id-with-plainer-letters-paid-twice.md) | An id whose letters were saved in another code page was paid twice |
| [id-with-two-changes-paid-twice](id-with-two-changes-paid-twice.md) | An id that had changed in two ways was paid again |
| [idle-account-halts-the-watches](idle-account-halts-the-watches.md) | A false count for an idle account halted the watches |
| [idle-gateways-read-stripe-all-at-once](idle-gateways-read-stripe-all-at-once.md) | Hundreds of idle gateways read Stripe all at once, and then not for two days |
| [in-doubt-not-listed](in-doubt-not-listed.md) | Payouts needed a person by their look-up, and the list was empty |
| [index-clock-hides-new-rows](index-clock-hides-new-rows.md) | One wrong date on the index hid even new payouts |
| [instant-rejection-pauses-the-bank](instant-rejection-pauses-the-bank.md) | One rejected cash-out paused its bank |
| [item-reported-after-its-end](item-reported-after-its-end.md) | The client reported an item after it had ended |
| [join-takes-added-retirements](join-takes-added-retirements.md) | Whoever passed a founding trust file on could retire another party's certificates |
| [joint-file-was-bare-lines](joint-file-was-bare-lines.md) | `slash` and `verify` misjudged a joint statement |
| [joint-link-demanded-one-account](joint-link-demanded-one-account.md) | The page demanded the wrong account of a joint link, and said that all was shown |
| [journal-is-not-refilled-from-a-watch](journal-is-not-refilled-from-a-watch.md) | A journal of ids that was cut short everywhere stayed so, and stopped every cancellation of a free id |
| [json-id-paid-again-in-capitals](json-id-paid-again-in-capitals.md) | A random id that was paid as JSON was paid again by a table in capitals |
| [json-reason-spoils-an-export](json-reason-spoils-an-export.md) | A reason that looked like a receipt broke every reader's export |
| [key-rotate-believes-one-node](key-rotate-believes-one-node.md) | One board node made `key rotate` report a rotation that never happened |
| [key-rotate-waits-for-a-removed-replica](key-rotate-waits-for-a-removed-replica.md) | `key rotate` told the operator to start a removed replica |
| [key-rotated-during-a-restore-strands-the-lane](key-rotated-during-a-restore-strands-the-lane.md) | A key that was rotated during a restore stranded the lane |
| [key-rotation-frees-false-receipt](key-rotation-frees-false-receipt.md) | A key rotation disowned a receipt in a window that was never reserved |
| [keyless-node-refuses-paid-payout](keyless-node-refuses-paid-payout.md) | A log node that lacked a bank's key called a paid payout `invalid` |
| [lagging-list-loses-a-stripe-return](lagging-list-loses-a-stripe-return.md) | A Stripe reversal was lost if the list of transfers lagged |
| [lane-not-in-force-blocks-orders](lane-not-in-force-blocks-orders.md) | A lane that was not in force blocked all orders |
| [lanes-added-beyond-a-watchs-heap](lanes-added-beyond-a-watchs-heap.md) | `add-lanes` was taken though a pinned watch had no room for them |
| [large-open-window-had-no-spare](large-open-window-had-no-spare.md) | A lane stayed shut if a large open window was lost on every replica |
| [large-total-fails-verify](large-total-fails-verify.md) | Evidence with a very large total failed `verify` |
| [late-booking-called-missing](late-booking-called-missing.md) | Sound payments were called `missing` or `unbacked` |
| [late-taker-is-barred-though-all-fit](late-taker-is-barred-though-all-fit.md) | A claw-back that was told `retry` was barred by another, though both fitted |
| [later-decision-passes-one-awaiting-its-ref](later-decision-passes-one-awaiting-its-ref.md) | Of two decisions with one id, the later won if the earlier waited for its `ref` |
| [later-failed-row-passes](later-failed-row-passes.md) | A row that failed after its debit's day was passed over |
| [later-line-wins-after-outage](later-line-wins-after-outage.md) | The later of two lines with one id was paid if the earlier had timed out |
| [later-repeat-sent-back-reads-returned](later-repeat-sent-back-reads-returned.md) | A payment was recorded as returned when only a repeat of it came back |
| [later-request-takes-an-acknowledged-part](later-request-takes-an-acknowledged-part.md) | A later request took the part of a row that was acknowledged |
| [leader-halves-board-time](leader-halves-board-time.md) | A lying leader could halve board time for ever |
| [leader-records-false-founding](leader-records-false-founding.md) | A lying board leader could stop the ledger from ever growing |
| [leader-sets-the-date](leader-sets-the-date.md) | One board leader's clock dated every statement |
| [leaderless-freeze-lost-in-a-rollback](leaderless-freeze-lost-in-a-rollback.md) | A freeze that no lane had taken was lost in a rollback |
| [leaders-wrong-address-blames-the-node](leaders-wrong-address-blames-the-node.md) | `up` blamed a board node for its leader's wrong address |
| [ledger-and-watches-go-back-together](ledger-and-watches-go-back-together.md) | A shard that went back to snapshots with all of its watches paid again |
| [ledger-changed-after-its-statement](ledger-changed-after-its-statement.md) | `reconcile` missed what the ledger learnt after the debit was read |
| [ledger-never-ready-under-unlisted-leader](ledger-never-ready-under-unlisted-leader.md) | A shard never became ready under a leader that the trust files left out |
| [ledger-restart-unlisted-doubts](ledger-restart-unlisted-doubts.md) | A doubt left the list for a person when the ledger restarted |
| [limits-lost-in-a-restore](limits-lost-in-a-restore.md) | A restore lost limits and approvals that were given during a pause |
| [lines-passed-on-their-word](lines-passed-on-their-word.md) | `reconcile` passed large charges and stray rows on their own word |
| [lines-with-receipts-not-sent](lines-with-receipts-not-sent.md) | `prove`, `pay` and `cancel` passed over lines that had receipts |
| [link-with-an-empty-account-was-green](link-with-an-empty-account-was-green.md) | A link with a wrong or dropped account was green |
| [link-with-escaped-space-refused](link-with-escaped-space-refused.md) | A link with `%20` in it was refused, and `/index.html` gave raw JSON |
| [list-asks-for-wrong-refunds](list-asks-for-wrong-refunds.md) | The list for a person asked for refunds that were not owed, and left out wages paid twice |
| [list-burst-with-one-replica-down](list-burst-with-one-replica-down.md) | A burst of requests for a list convicted an honest operator |
| [listed-replicas-unpin-every-watch](listed-replicas-unpin-every-watch.md) | Listing new ledger replicas unpinned every watch |
| [listed-wage-hides-its-newest-return](listed-wage-hides-its-newest-return.md) | A listed wage was clawed back beyond what the worker had kept |
| [lists-show-returns-in-doubt](lists-show-returns-in-doubt.md) | The lists showed returns that a resumption had put in doubt |
| [locked-bucket-took-no-upload](locked-bucket-took-no-upload.md) | A bucket with Object Lock would take no upload |
| [log-memory-never-shown-to-level-off](log-memory-never-shown-to-level-off.md) | The log's resident memory had not been shown to level off |
| [log-node-needs-the-first-signing-key](log-node-needs-the-first-signing-key.md) | A log node could not start without the first signing key |
| [log-stops-with-no-watch-left](log-stops-with-no-watch-left.md) | The last log node stopped though no watch could answer demands |
| [logged-id-was-called-invalid](logged-id-was-called-invalid.md) | The repeat of a logged decision was called invalid |
| [lone-ledger-halts-at-start](lone-ledger-halts-at-start.md) | A shard of one replica could halt as it started |
| [lone-payer-fault-cannot-be-freed](lone-payer-fault-cannot-be-freed.md) | A file's only transfer could not be freed after a fault of the payer |
| [lone-replica-slashed-by-init-node](lone-replica-slashed-by-init-node.md) | Listing a second node stopped a lane of one from sealing |
| [lone-witness-lost-beside-a-rollback](lone-witness-lost-beside-a-rollback.md) | A rollback paid twice when the only watch that had seen the grant was lost |
| [long-cold-look-up-is-always-refused](long-cold-look-up-is-always-refused.md) | A look-up of many old payouts was refused every time |
| [long-lists-weigh-one-item](long-lists-weigh-one-item.md) | A lane's leader admitted a list of 10,000 ids as one item |
| [long-table-filled-the-heap](long-table-filled-the-heap.md) | A long table filled the heap |
| [look-up-behind-the-answer](look-up-behind-the-answer.md) | A look-up said `at_bank` just after a final outcome was told |
| [look-up-of-unknown-lane-halts-gateway](look-up-of-unknown-lane-halts-gateway.md) | A look-up of a lane that does not exist halted a gateway |
| [loops-exceed-stripes-transfers](loops-exceed-stripes-transfers.md) | A few gateways with many loops had more than 36 transfers out at Stripe |
| [lost-cancellation-ends-rejected](lost-cancellation-ends-rejected.md) | A cancellation that a rollback lost ended as `rejected` |
| [lost-counts-wait-for-a-store](lost-counts-wait-for-a-store.md) | A lane that had lost its counts waited for an object store before it sealed |
| [lost-entry-blanks-later-outcomes](lost-entry-blanks-later-outcomes.md) | After one lost entry, every later payment read `unknown` in statements |
| [lost-entry-blocks-feed-and-backlog](lost-entry-blocks-feed-and-backlog.md) | One lost entry held up other workers' payouts, the feed and the lists |
| [lost-entry-silences-its-family](lost-entry-silences-its-family.md) | One entry that was given up kept its relatives waiting, and off the list |
| [lost-entry-stops-packing](lost-entry-stops-packing.md) | An entry that nobody had stopped the packing for good |
| [lost-entry-stops-the-index](lost-entry-stops-the-index.md) | An entry that was lost for good stopped the index for ever |
| [lost-entry-stops-the-lane-for-good](lost-entry-stops-the-lane-for-good.md) | One lost entry stopped a lane's payments for good |
| [lost-entry-takes-a-second-bond](lost-entry-takes-a-second-bond.md) | One lost entry takes a second bond when its worker demands it |
| [lost-hash-strands-its-list](lost-hash-strands-its-list.md) | An entry that was given up with its hash stranded 255 sound payouts |
| [lost-hold-is-released-twice](lost-hold-is-released-twice.md) | A lost hold was released twice |
| [lost-outcomes-leave-no-next-step](lost-outcomes-leave-no-next-step.md) | A connection lost while outcomes loaded left no next step |
| [lost-priority](lost-priority.md) | On three lanes or more, a whole file was treated as cash-outs |
| [lost-slot-takes-every-bond](lost-slot-takes-every-bond.md) | One lost slot could take every later bond |
| [lost-stretch-is-given-up-eight-windows-at-a-time](lost-stretch-is-given-up-eight-windows-at-a-time.md) | A lost stretch was given up only eight windows at a time |
| [lost-tile-stops-packing](lost-tile-stops-packing.md) | A lost tile of hashes stopped the packing for good |
| [lost-transfer-never-resent-at-low-rate](lost-transfer-never-resent-at-low-rate.md) | A lost transfer was never sent again at a low rate limit |
| [lost-turn-of-a-batch](lost-turn-of-a-batch.md) | Across an election, a batch's cancellation succeeded and cancelled nothing |
| [lower-case-code-is-final](lower-case-code-is-final.md) | A bank's code in another letter case was a final rejection |
| [mangled-link-shows-json](mangled-link-shows-json.md) | A link that had lost its `#` showed raw JSON |
| [manual-contradicts-itself](manual-contradicts-itself.md) | The manual contradicted itself in nine places |
| [many-freezes-keep-the-lane-from-sealing](many-freezes-keep-the-lane-from-sealing.md) | Many freezes kept the lane from sealing |
| [many-gateways-bury-the-ledger](many-gateways-bury-the-ledger.md) | Hundreds of gateways buried the ledger |
| [marked-debit-taken-for-funding](marked-debit-taken-for-funding.md) | A row that was marked as a debit was taken for funding |
| [memory-snapshot-goes-unnoticed](memory-snapshot-goes-unnoticed.md) | A node that was resumed from a snapshot of its memory went on as if nothing had happened |
| [mended-replica-garbles-its-mirror](mended-replica-garbles-its-mirror.md) | A mended log replica never proved a new window again |
| [merge-is-undone-by-older-amendment](merge-is-undone-by-older-amendment.md) | `init merge` reported success, and an older amendment undid it on every node |
| [mirror-calls-a-free-slot-paid](mirror-calls-a-free-slot-paid.md) | A payout at a mirror read paid while its slot was free, and its return was lost |
| [misfit-hold-blocks-a-hold](misfit-hold-blocks-a-hold.md) | A hold that could never go kept a sound hold at `retry` |
| [misfit-keeps-a-claw-back-waiting](misfit-keeps-a-claw-back-waiting.md) | A claw-back that fitted waited behind one that could never go |
| [misfit-payment-blocks-a-release](misfit-payment-blocks-a-release.md) | A payment that no longer fitted its hold kept a sound release at `retry` |
| [missing-payment-was-forgotten](missing-payment-was-forgotten.md) | A missing payment was forgotten, and equal payments were called a repeat |
| [misspelt-bank-option-is-ignored](misspelt-bank-option-is-ignored.md) | A misspelt option dropped a bank's rate limit |
| [new-board-leader-leaves-out-an-insisted-seal](new-board-leader-leaves-out-an-insisted-seal.md) | A new board leader left out a seal that it had insisted on itself |
| [new-commands-cannot-reach-board-of-010](new-commands-cannot-reach-board-of-010.md) | This release's commands called a healthy board of 0.1.0 out of reach |
| [new-lane-reference-called-mistyped](new-lane-reference-called-mistyped.md) | A reference from a newly added lane was called mistyped |
| [new-log-leader-erases-lost-return](new-log-leader-erases-lost-return.md) | After a rollback of the ledger, a new log leader turned a returned payment into `paid` |
| [new-log-pays-through-older-gateways](new-log-pays-through-older-gateways.md) | A new log paid through older gateways |
| [new-rail-overrules-old-rails-guard](new-rail-overrules-old-rails-guard.md) | A gateway on a bank's new rail ruled a transfer `rejected` that could still leave by the old one |
| [new-replica-fetches-dropped-objects](new-replica-fetches-dropped-objects.md) | A new replica fetched objects that its lane had left to stores |
| [new-seat-cannot-learn-of-itself](new-seat-cannot-learn-of-itself.md) | After a power cut, a seat's new node could not learn of its amendment |
| [new-stripe-account-pays-again](new-stripe-account-pays-again.md) | Another Stripe account's key paid a transfer in doubt again |
| [next-slot-goes-back-as-a-window-closes](next-slot-goes-back-as-a-window-closes.md) | A page for the index could end early as a window closed |
| [no-refill-after-a-lost-entry](no-refill-after-a-lost-entry.md) | After one entry was lost for good, no later one was refilled from a watch |
| [node-takes-files-that-retire-it](node-takes-files-that-retire-it.md) | A running node took up files that retired its own certificate, and the bond was lost |
| [node-takes-wrong-tls-key](node-takes-wrong-tls-key.md) | A replica took up a damaged TLS key, or another node's |
| [offers-of-freezes-hid-a-rollback](offers-of-freezes-hid-a-rollback.md) | Offers of freezes carried an old copy of a shard past its marks |
| [old-advice-was-called-a-repeat](old-advice-was-called-a-repeat.md) | An advice that 0.3.0 had read was called a repeat of its own booking |
| [old-claw-back-is-never-listed](old-claw-back-is-never-listed.md) | A claw-back whose payment came back under 0.2.x was never listed |
| [old-decision-not-cancelled-by-id](old-decision-not-cancelled-by-id.md) | A decision that 0.1.0 logged could not be cancelled by its id |
| [old-freezes-leave-no-room](old-freezes-leave-no-room.md) | After years of freezes or tokens, no more could be made |
| [old-ledger-unwitnessed](old-ledger-unwitnessed.md) | A copy of a shard that no watch had heard paid its receipts again |
| [old-memory-hid-a-second-accounts-repeat](old-memory-hid-a-second-accounts-repeat.md) | A memory of 0.3.0 hid a repeat on a second account |
| [old-releases-clash-on-ports-in-ci](old-releases-clash-on-ports-in-ci.md) | Two old releases could take one port while CI built them |
| [old-settings-halt-the-lane](old-settings-halt-the-lane.md) | Old tokens and freezes piled up until the lane halted |
| [old-trust-file-stops-seals](old-trust-file-stops-seals.md) | An older trust file stopped the seals of a working lane |
| [old-watch-hides-part-return](old-watch-hides-part-return.md) | A watch of 0.2.0 signed a payment as plainly paid, though a part had come back |
| [older-claw-back-outlives-its-payment](older-claw-back-outlives-its-payment.md) | An older release's claw-back stood unnoticed after its payment had come back |
| [one-bad-piece-drops-the-journal-copy](one-bad-piece-drops-the-journal-copy.md) | One bad piece made a watch drop its whole copy of a journal |
| [one-bank-exhausts-gateway-heap](one-bank-exhausts-gateway-heap.md) | One bank's endless answers halted every gateway |
| [one-bank-returns-another-banks-payment](one-bank-returns-another-banks-payment.md) | One bank's word returned another bank's payment |
| [one-doubt-stops-a-rate-limited-bank](one-doubt-stops-a-rate-limited-bank.md) | One doubt stopped a bank with a low rate limit |
| [one-exception-ended-the-reconciler](one-exception-ended-the-reconciler.md) | One exception ended a leader's work on payouts, with no word |
| [one-gap-takes-a-bond-for-each-ordinal](one-gap-takes-a-bond-for-each-ordinal.md) | One gap of several ordinals cost a bond for each |
| [one-lift-rejects-a-short-backlog](one-lift-rejects-a-short-backlog.md) | One brief lift of the payer's block rejected up to nine wages |
| [one-minus-returns-whole-payday](one-minus-returns-whole-payday.md) | A negative balance made an unsigned list of payments read as returns |
| [one-misdeed-takes-every-bond](one-misdeed-takes-every-bond.md) | One malformed leaf, already paid for, forfeited each later bond |
| [one-node-refuses-a-tenure](one-node-refuses-a-tenure.md) | One board node's word refused a lane's tenure, or confirmed it against another's |
| [one-node-refuses-twice](one-node-refuses-twice.md) | One lying board node could refuse twice, and be believed |
| [one-odd-item-spoils-a-banks-list](one-odd-item-spoils-a-banks-list.md) | One odd item spoiled a bank's whole list |
| [one-party-holds-the-level-back](one-party-holds-the-level-back.md) | One party could keep the board at an old level for ever |
| [one-refusal-drops-gateways](one-refusal-drops-gateways.md) | One payment that could not be carried dropped gateways for its bank |
| [one-restart-after-site-loss-stops-payments](one-restart-after-site-loss-stops-payments.md) | After a site was lost, one restart of a ledger process stopped all payments |
| [one-watch-checks-for-all](one-watch-checks-for-all.md) | One pinned watch can pass a voided claim for all (open) |
| [one-wrong-clock-closes-the-future](one-wrong-clock-closes-the-future.md) | One wrong clock closed periods that had not ended |
| [open-complaint-bars-its-account](open-complaint-bars-its-account.md) | A complaint that was open when its bond went barred its account for good |
| [open-page-ticks-returned-payment](open-page-ticks-returned-payment.md) | An open page ticked a payment that had come back |
| [order-overtakes-a-later-one](order-overtakes-a-later-one.md) | An order that waited for its record undid a later one |
| [orders-keep-evidence-out](orders-keep-evidence-out.md) | An operator that kept adding to its bond kept all evidence off the board |
| [ordinal-paid-for-in-advance](ordinal-paid-for-in-advance.md) | A missed demand for a future ordinal made that entry free for good |
| [ordinary-files-now-refused](ordinary-files-now-refused.md) | Ordinary files were refused |
| [orphan-makes-lists-fail](orphan-makes-lists-fail.md) | One orphan whose bank was down made the lists of payouts answer 503 |
| [other-code-pages-paid-an-id-twice](other-code-pages-paid-an-id-twice.md) | An id that was misread in most code pages was paid again |
| [other-debit-settles-unpaid-payment](other-debit-settles-unpaid-payment.md) | Any debit that mentioned a forgotten payment settled it |
| [other-directory-frees-sent-transfer](other-directory-frees-sent-transfer.md) | A gateway with another directory freed a transfer that had left |
| [other-half-of-a-double-payment-returns](other-half-of-a-double-payment-returns.md) | A worker kept nothing of a double payment, and nobody was told |
| [other-status-column-hides-debits](other-status-column-hides-debits.md) | A `Pending` in any status column hid a booked debit |
| [over-limit-resume-lost-its-reason](over-limit-resume-lost-its-reason.md) | Resuming a bank's payouts over a limit lost its reason |
| [over-limit-row-dated-before-its-approval](over-limit-row-dated-before-its-approval.md) | A batch's payout went over a limit before its batch was approved |
| [overdue-payout-paid-after-a-freeze](overdue-payout-paid-after-a-freeze.md) | Payouts past their age limit were paid when a frozen gateway woke |
| [overdue-payout-paid-after-outage](overdue-payout-paid-after-outage.md) | A payout past its age limit was paid after an outage |
| [overlong-decision-halts-the-lane](overlong-decision-halts-the-lane.md) | One long payout halted its lane for good |
| [overtaken-payout-grows-too-old](overtaken-payout-grows-too-old.md) | A payout that only found no room grew too old |
| [overturned-rejection-reads-rejected](overturned-rejection-reads-rejected.md) | A payout that its bank had settled after all could still read `rejected` |
| [own-account-without-its-zero](own-account-without-its-zero.md) | An own account without its leading zero counted as a second account |
| [own-payout-resumed-over-its-limit](own-payout-resumed-over-its-limit.md) | A caller could resume its own payout over a limit |
| [pack-brings-back-old-account-form](pack-brings-back-old-account-form.md) | A routine pack took an account form back to an earlier one |
| [pack-refuses-new-seat](pack-refuses-new-seat.md) | `init pack` refused a node that `init seat` had made |
| [packed-loss-takes-a-bond-for-each-entry](packed-loss-takes-a-bond-for-each-entry.md) | Entries that were lost in an object could not be written off |
| [padded-quoted-id-paid-twice](padded-quoted-id-paid-twice.md) | A paid table with quoted ids was paid again once it was indented |
| [page-ignores-the-other-watch](page-ignores-the-other-watch.md) | The worker's page failed with its watch, though another was up |
| [page-misjudged-small-things](page-misjudged-small-things.md) | The page was red for a genuine email, and green with nothing known |
| [page-refuses-saved-conviction](page-refuses-saved-conviction.md) | The page called a saved conviction false |
| [page-takes-other-end-of-demand](page-takes-other-end-of-demand.md) | The page took another case's proof for the end of a demand |
| [page-ticks-what-was-not-paid](page-ticks-what-was-not-paid.md) | The worker's page ticked a payment that was in doubt, cancelled or returned |
| [paid-after-cancel-found-no-id](paid-after-cancel-found-no-id.md) | A payout was paid after a cancellation had found no such id |
| [paid-after-listed](paid-after-listed.md) | Payouts were paid after they were listed for a person as not sent |
| [paid-row-refused-after-line-ending-change](paid-row-refused-after-line-ending-change.md) | A paid row read `refused` after its line endings changed |
| [paid-slot-of-added-lane-reads-404](paid-slot-of-added-lane-reads-404.md) | A paid slot of a new lane read 404 |
| [parked-payouts-are-silent](parked-payouts-are-silent.md) | Payouts past their age limit stopped for good, in silence |
| [parquet-export-changes-its-hash](parquet-export-changes-its-hash.md) | A closed period's Parquet export changed its hash when lanes were added |
| [part-of-a-wrong-amount](part-of-a-wrong-amount.md) | `returned --part X --of Y` took any Y |
| [part-return-stored-unencrypted](part-return-stored-unencrypted.md) | The part of a payment that came back lay unencrypted on disk |
| [partly-accepted-file-reads-all-paid](partly-accepted-file-reads-all-paid.md) | A file that was accepted only in part read as all paid |
| [party-floods-the-peer-port](party-floods-the-peer-port.md) | One board party's offers kept the log's seals off the board |
| [party-squats-an-address](party-squats-an-address.md) | A party could block another's amendment by listing a node at its address |
| [passbook-in-the-process-list](passbook-in-the-process-list.md) | The usual way to give a passbook showed it to the machine's other users |
| [passing-error-strands-stripe-doubt](passing-error-strands-stripe-doubt.md) | One passing error about a Stripe key's account stranded a transfer in doubt |
| [passing-refusals-spared-a-blocked-payee](passing-refusals-spared-a-blocked-payee.md) | A blocked payee was never rejected while other wages were refused once and then paid |
| [pasted-line-passes-unchecked](pasted-line-passes-unchecked.md) | `statement --reference` passed lines that it had not checked |
| [pasted-line-ticked-with-leftovers](pasted-line-ticked-with-leftovers.md) | Wrong bank lines still passed, and most got the page's tick |
| [pause-fails-for-ever-after-a-write-off](pause-fails-for-ever-after-a-write-off.md) | `pause` failed for ever after a write-off |
| [pause-leaves-added-lane-running](pause-leaves-added-lane-running.md) | An added lane went on paying after a `pause` that had succeeded |
| [pause-misses-added-lane](pause-misses-added-lane.md) | `pause` said that all was sealed while an added lane went on |
| [pause-trusts-a-dead-watch-process](pause-trusts-a-dead-watch-process.md) | `pause` trusted the last report of a watch process that was dead |
| [pause-trusts-a-watch-that-gave-up-a-window](pause-trusts-a-watch-that-gave-up-a-window.md) | `pause` trusted a watch that had given up entries |
| [pause-trusts-a-watch-with-other-counts](pause-trusts-a-watch-with-other-counts.md) | `pause` counted on a watch whose counts were not the newest seal's |
| [pause-trusts-a-watch-without-its-stores](pause-trusts-a-watch-without-its-stores.md) | `pause` trusted a watch that could not read its object stores |
| [pause-trusts-a-watch-without-journal-or-board](pause-trusts-a-watch-without-journal-or-board.md) | `pause` trusted a watch that lacked the journal, or was cut off from the board |
| [pause-trusts-watch-without-past-counts](pause-trusts-watch-without-past-counts.md) | `pause` said that a watch could answer demands, though it lacked the log's past counts |
| [pause-with-no-watch](pause-with-no-watch.md) | `pause` said that the log could stop while nothing else could answer demands |
| [payee-check-blocks-settlement](payee-check-blocks-settlement.md) | The bank's check of names left every payout in doubt |
| [payee-named-duplessis-hides-returns](payee-named-duplessis-hides-returns.md) | A payee called Duplessis hid three returns |
| [payee-named-like-a-duplicate](payee-named-like-a-duplicate.md) | A rejection for "Double Eagle Ltd" was left to a person |
| [payers-code-recorded-a-return](payers-code-recorded-a-return.md) | `--record` took the payer's codes for the payee's |
| [payment-over-limit-pauses-bank](payment-over-limit-pauses-bank.md) | One payment over a limit kept its whole bank paused |
| [payment-state-outwaits-its-limit](payment-state-outwaits-its-limit.md) | A payment's state took 45 s, and not 5 |
| [payments-slow-beside-a-stopped-watch](payments-slow-beside-a-stopped-watch.md) | Payments were slow while one of two watches was stopped |
| [payouts-waited-for-the-wrong-gateway](payouts-waited-for-the-wrong-gateway.md) | Payouts waited for a gateway that was dead or had no bank, while another would pay them |
| [pending-second-try-is-forgotten](pending-second-try-is-forgotten.md) | `--record` recorded a return while the bank's second try was pending |
| [plain-complaint-screens-a-false-count](plain-complaint-screens-a-false-count.md) | A watch's plain complaint kept its forward audit from those windows |
| [printed-report-holds-passbook](printed-report-holds-passbook.md) | A printed report carried the passbook |
| [public-callers-exhaust-log-heap](public-callers-exhaust-log-heap.md) | Public callers within every limit filled a node's heap |
| [python-example-calls-a-return-refused](python-example-calls-a-return-refused.md) | The Python example called a returned payout refused |
| [query-text-was-changed](query-text-was-changed.md) | A query's value was cut at a semicolon, or its letters changed |
| [query-that-is-not-utf8-reads-404](query-that-is-not-utf8-reads-404.md) | A query that was not UTF-8 read as 404 |
| [recalled-duplicate-recorded-as-return](recalled-duplicate-recorded-as-return.md) | A bank's correction was recorded as a return |
| [receipt-green-after-return](receipt-green-after-return.md) | A pasted receipt was green after its payment had come back |
| [reconcile-returns-and-holds](reconcile-returns-and-holds.md) | `reconcile` failed a known return and a hold |
| [record-took-recalls-for-returns](record-took-recalls-for-returns.md) | `--record` recorded what was no return |
| [recorded-outcome-halts-older-watch](recorded-outcome-halts-older-watch.md) | One worker's statement halted every older watch |
| [recorded-reads-as-recovered](recorded-reads-as-recovered.md) | A claw-back that moved no money read as recovered |
| [recover-names-live-replica-as-absent](recover-names-live-replica-as-absent.md) | `recover` advised an empty node in place of the replica with the newest log |
| [recover-twice-keeps-board-down](recover-twice-keeps-board-down.md) | A second `recover --force` on a board node took the first back |
| [refusal-after-pending-skips-the-rule](refusal-after-pending-skips-the-rule.md) | A refusal that followed `pending` skipped the rule of whose fault it is |
| [refused-after-file-settled-is-silent](refused-after-file-settled-is-silent.md) | Nobody heard when a file bank took back part of a settled file |
| [refused-copy-pauses-bank](refused-copy-pauses-bank.md) | A refused copy of a settled file paused its bank with an empty note |
| [refused-demand-ends-a-forward-audit](refused-demand-ends-a-forward-audit.md) | One refused demand ended a forward audit |
| [refused-follower-is-paid-later](refused-follower-is-paid-later.md) | A decision that was refused for its `ref` could still be paid |
| [refused-for-retired-bank-then-paid](refused-for-retired-bank-then-paid.md) | An id that was refused for a retired bank was paid later |
| [refused-resume-called-no-answer](refused-resume-called-no-answer.md) | `payout` said that the log gave no answer, when it had refused |
| [refused-transfer-paid-by-file-status](refused-transfer-paid-by-file-status.md) | A transfer that was refused by name was paid by its file's status |
| [refused-withdrawal-takes-effect-later](refused-withdrawal-takes-effect-later.md) | A refused `bond withdraw` could be handed in later, and suspend the operator |
| [rejection-code-is-lost](rejection-code-is-lost.md) | A rejection after `pending` lost the bank's code |
| [release-in-unfetched-file](release-in-unfetched-file.md) | A release in an unfetched bank file was not recalled |
| [released-hold-is-not-listed-again](released-hold-is-not-listed-again.md) | A hold that was released and resumed was not listed when more came back |
| [reload-drops-demands-answer](reload-drops-demands-answer.md) | A reload before a demand's deadline lost its answer |
| [removed-replica-shown-catching-up](removed-replica-shown-catching-up.md) | `status` showed a removed replica as catching up |
| [removed-replicas-form-a-group](removed-replicas-form-a-group.md) | Replicas that missed their removal formed a group with an old disk |
| [reopened-bank-lets-a-keyless-replica-start](reopened-bank-lets-a-keyless-replica-start.md) | A replica that could not read its lane's amounts started, and then halted |
| [reopened-cannot-be-ruled-executed](reopened-cannot-be-ruled-executed.md) | A reopened payout with two attempts could not be ruled `executed` |
| [reopened-page-forgets-demand](reopened-page-forgets-demand.md) | A reopened page showed no sign of an open demand |
| [repeat-of-a-failed-taker-bars-its-reissue](repeat-of-a-failed-taker-bars-its-reissue.md) | Sending a failed row again got its reissue refused and barred |
| [repeat-on-a-later-statement](repeat-on-a-later-statement.md) | `reconcile` passed a payment that was debited again on the next statement |
| [repeat-outwaits-wait-ms](repeat-outwaits-wait-ms.md) | A repeated payout outwaited `wait_ms` |
| [repeated-blocks-reject-wages](repeated-blocks-reject-wages.md) | A third block of the payer rejected ten wages, and a second one did if few waited |
| [repeated-funds-report-pauses-bank](repeated-funds-report-pauses-bank.md) | An old refusal for funds paused the bank again |
| [repeated-resume-hides-a-refund](repeated-resume-hides-a-refund.md) | A repeated resume ended a listing that nobody had seen |
| [repeats-with-a-ref-jam](repeats-with-a-ref-jam.md) | Repeats of payouts with a `ref` kept one another at `unknown` for minutes |
| [replace-interrupted](replace-interrupted.md) | An interrupted `up --replace` could not be finished |
| [replaced-replicas-answer-from-the-past](replaced-replicas-answer-from-the-past.md) | Replaced replicas answered from the past while the board was down |
| [replayed-bar-is-forgotten](replayed-bar-is-forgotten.md) | A replica that replayed its log could give a barred id a slot |
| [replica-from-before-key-rotation-loses-bond](replica-from-before-key-rotation-loses-bond.md) | A replica without the new signing key led, and missed the seals |
| [report-after-ruling-is-ignored](report-after-ruling-is-ignored.md) | A report that contradicted a ruling was ignored |
| [report-filed-with-another-file](report-filed-with-another-file.md) | A report that reused a name rejected another file's payouts |
| [report-on-gathered-file-stalls-bank](report-on-gathered-file-stalls-bank.md) | A report on a gathered file stalled its bank |
| [report-unread-after-its-mode-is-mended](report-unread-after-its-mode-is-mended.md) | A report stayed unread after its mode was mended |
| [resend-books-no-room](resend-books-no-room.md) | Resends ignored a bank's `requests_at_once` |
| [resend-called-a-transfer-without-cause](resend-called-a-transfer-without-cause.md) | The promise check called a lawful resend a transfer without a cause |
| [resend-passes-the-rollback-bar](resend-passes-the-rollback-bar.md) | A resumed shard sent an old attempt again |
| [resending-proxy-pays-twice](resending-proxy-pays-twice.md) | A proxy that resent a request made a receipt pay twice |
| [reservations-ignore-what-has-left](reservations-ignore-what-has-left.md) | Reservations did not tell what was executed from what was only wanted |
| [resets-closed-clients-connection](resets-closed-clients-connection.md) | A client closed its connection once a server had reset 200 streams |
| [respelt-id-had-no-bare-form](respelt-id-had-no-bare-form.md) | An id with several changes was still paid again |
| [restart-outlasts-the-seal-deadline](restart-outlasts-the-seal-deadline.md) | With 90 million accounts, a restart could outlast the seal deadline |
| [restart-revives-undone-return](restart-revives-undone-return.md) | A restart of a gateway revived a return that was undone |
| [restarted-candidate-forgets-twin](restarted-candidate-forgets-twin.md) | A copy that got its address back could vote away what its twin had confirmed |
| [restarted-gateway-pays-from-other-account](restarted-gateway-pays-from-other-account.md) | A gateway that was restarted with another `debtor_account` paid from it |
| [restarted-watches-miss-the-fork](restarted-watches-miss-the-fork.md) | A restarted watch raised no alarm when the board went back to its backups |
| [restore-forgets-a-freeze](restore-forgets-a-freeze.md) | A shard that was put back just after a freeze granted again |
| [restore-loses-a-pause](restore-loses-a-pause.md) | A restore lost what was acknowledged in a pause |
| [restore-refused-after-init-node](restore-refused-after-init-node.md) | `restore` refused a sound group after `init node` |
| [restored-lane-acts-before-it-is-whole](restored-lane-acts-before-it-is-whole.md) | A restored lane acted before it had caught up |
| [restored-outbox-is-sent-again](restored-outbox-is-sent-again.md) | A restored `outbox` was sent again |
| [restored-paused-lane-loses-bars](restored-paused-lane-loses-bars.md) | A lane restored from earlier in its pause paid an id that had been barred |
| [restored-replica-outvotes-newer-disks](restored-replica-outvotes-newer-disks.md) | One restored disk overruled two newer ones |
| [restored-share-hides-contradiction](restored-share-hides-contradiction.md) | After a restore, a file bank's word against an outcome was filed in silence |
| [restored-share-hides-settlement-of-freed-transfer](restored-share-hides-settlement-of-freed-transfer.md) | After a restore of `records`, the settlement of a freed transfer was filed in silence |
| [restored-share-sends-paid-transfer-again](restored-share-sends-paid-transfer-again.md) | A restored share sent a paid transfer again |
| [results-print-payable-receipts](results-print-payable-receipts.md) | The library's results printed payable receipts |
| [resume-believes-old-status](resume-believes-old-status.md) | `doubts resume` barred too few windows |
| [resumed-decision-skips-its-ref](resumed-decision-skips-its-ref.md) | A decision that was resumed skipped the check of its `ref` |
| [resumed-session-skipped-trust](resumed-session-skipped-trust.md) | A server that was no longer trusted could resume its TLS session |
| [resumed-shard-pays-twice-at-keyed-bank](resumed-shard-pays-twice-at-keyed-bank.md) | A resumed shard paid twice at a bank with keys |
| [retired-bank-stays-open-after-typo](retired-bank-stays-open-after-typo.md) | A typo in one bank's file kept another, retired bank open |
| [retired-certificate-keeps-its-connection](retired-certificate-keeps-its-connection.md) | A server with a retired certificate kept its HTTP callers |
| [retired-certificate-works-elsewhere](retired-certificate-works-elsewhere.md) | A retired certificate went on working at the other parties |
| [retired-keys](retired-keys.md) | `verify` believed four keys that had left the board |
| [retired-token-works-after-chown](retired-token-works-after-chown.md) | A retired token went on working if its successor arrived under another owner |
| [retry-costs-a-list-its-holds](retry-costs-a-list-its-holds.md) | A `retry` for one row cost its list a hold |
| [return-dropped-while-outcome-open](return-dropped-while-outcome-open.md) | A return was dropped while the ledger waited for the bank's answer |
| [return-recorded-without-such-credit](return-recorded-without-such-credit.md) | Whole returns were recorded that the statement had not booked |
| [return-straight-after-paid-is-dropped](return-straight-after-paid-is-dropped.md) | A return that came straight after `paid` was not recorded |
| [return-under-its-key-is-dropped](return-under-its-key-is-dropped.md) | A return that was listed under its idempotency key was dropped |
| [returned-payment-of-010-reads-paid](returned-payment-of-010-reads-paid.md) | A returned payment of 0.1.0 got only the event `paid` |
| [returned-payment-reads-paid-in-outage](returned-payment-reads-paid-in-outage.md) | A returned payment read `paid` while the ledger was out of reach |
| [returned-payment-repeat-reads-executed](returned-payment-repeat-reads-executed.md) | A repeat read `executed` after its return had been recorded |
| [returned-reads-executed](returned-reads-executed.md) | A returned payout read `executed` |
| [returns-in-doubt-are-on-no-list](returns-in-doubt-are-on-no-list.md) | A return that a resumption had put in doubt was on no list for a person |
| [reuse-after-a-sound-entry](reuse-after-a-sound-entry.md) | The reuse of a withheld ordinal kept the bond if the account had an earlier entry |
| [reuse-of-a-withheld-ordinal](reuse-of-a-withheld-ordinal.md) | The reuse of an ordinal went unpunished if its first use was kept back |
| [reversal-of-several-was-ignored](reversal-of-several-was-ignored.md) | One reversal of several payments stopped no ruling |
| [revocation-waits-for-a-watch](revocation-waits-for-a-watch.md) | `token revoke` had no effect while a restored lane waited for a watch |
| [revoked-token-reads-events](revoked-token-reads-events.md) | A revoked token went on reading payouts |
| [revoked-tokens-call-fails-though-paid](revoked-tokens-call-fails-though-paid.md) | The Java client failed a call with 401, though its payout may have been made |
| [roll-call-after-a-missed-seat-change](roll-call-after-a-missed-seat-change.md) | A node that had missed a change of seats stopped the board after a power cut |
| [rollback-brings-a-parking-back](rollback-brings-a-parking-back.md) | A payout that was resumed after a backup had to be resumed again |
| [rollback-cancels-a-sound-reissue](rollback-cancels-a-sound-reissue.md) | A rollback cancelled the reissue of a returned release |
| [rollback-cancels-the-first-hold](rollback-cancels-the-first-hold.md) | After a rollback, true rulings cancelled a sound hold |
| [rollback-claws-back-a-returned-payment](rollback-claws-back-a-returned-payment.md) | After a rollback, a payment that had come back read `paid`, and was clawed back |
| [rollback-forgets-late-execution](rollback-forgets-late-execution.md) | After a rollback, a payment that its bank had settled after all read `rejected` again |
| [rollback-leaves-a-file-to-send](rollback-leaves-a-file-to-send.md) | After the ledger's rollback, a file with a cancelled transfer was left for a person to send |
| [rollback-revives-banks-undone-return](rollback-revives-banks-undone-return.md) | A rollback forgets a bank's return and its undo, and the payout reads `returned` again |
| [rollback-revives-undone-part](rollback-revives-undone-part.md) | A part that had been undone was told again after a rollback |
| [rollback-revives-undone-return](rollback-revives-undone-return.md) | A return that had been taken back read `returned` again after a rollback |
| [rollback-takes-orders-from-the-audit-feed](rollback-takes-orders-from-the-audit-feed.md) | A shard's rollback took orders out of the audit feed |
| [rollback-turns-later-return-into-paid](rollback-turns-later-return-into-paid.md) | After a rollback, a return that came after the backup read `paid` |
| [rollback-turns-return-into-paid](rollback-turns-return-into-paid.md) | A payment that had come back read `paid` after a rollback |
| [rounded-id-paid-twice-after-resave](rounded-id-paid-twice-after-resave.md) | A paid table with numeric ids was paid again after a spreadsheet saved it |
| [row-above-header-vanishes](row-above-header-vanishes.md) | A row above the header vanished |
| [ruling-after-rollback-has-no-event](ruling-after-rollback-has-no-event.md) | After a rollback, a ruling of `executed` on a rejected payout gave no event |
| [ruling-crosses-a-resend](ruling-crosses-a-resend.md) | A person's ruling could cross a resend at a bank with keys |
| [ruling-erases-filed-settlement](ruling-erases-filed-settlement.md) | A ruling on a reopened transfer erased a settlement that was already filed |
| [ruling-on-reopened-is-not-kept](ruling-on-reopened-is-not-kept.md) | A bank's word against a ruling on a reopened transfer was filed in silence |
| [sandbox-forgets-retirement](sandbox-forgets-retirement.md) | On a local cluster, `key rotate` undid `rotate certificates --retire` |
| [saved-evidence-lacks-conviction](saved-evidence-lacks-conviction.md) | Evidence saved after a conviction for withheld data verified as complete |
| [saved-statement-loses-its-broken-receipt](saved-statement-loses-its-broken-receipt.md) | A saved statement still verified without its broken receipt |
| [search-claims-more-than-it-has](search-claims-more-than-it-has.md) | A search left out a payout from before its `until` |
| [search-misses-amounts-and-dates](search-misses-amounts-and-dates.md) | The page's search missed amounts and dates |
| [search-misses-what-the-page-prints](search-misses-what-the-page-prints.md) | The search did not find what the page had printed |
| [second-block-rejects-the-backlog](second-block-rejects-the-backlog.md) | A block of the payer's account that came back rejected every waiting wage |
| [second-force-loses-confirmed-payments](second-force-loses-confirmed-payments.md) | A second `recover --force` lost confirmed payments |
| [second-header-pays-hundredfold](second-header-pays-hundredfold.md) | Rows under a second header were paid by the first one |
| [second-return-after-an-undo](second-return-after-an-undo.md) | A bank's new return is ignored after an undo |
| [second-return-has-no-event](second-return-has-no-event.md) | An undo, and a return after it, had no event |
| [second-rollback-hides-returns](second-rollback-hides-returns.md) | After a second restore beside empty watches, later returns had no event |
| [second-try-passes-for-the-first-debit](second-try-passes-for-the-first-debit.md) | `--record` took a second try for the first debit, and recorded across a gap |
| [sent-after-ruled-rejected](sent-after-ruled-rejected.md) | A transfer left after it was ruled rejected |
| [settle-ignored-money-that-came-back](settle-ignored-money-that-came-back.md) | `--settle` ruled paid what had come back |
| [settle-ignores-a-cut-failure](settle-ignores-a-cut-failure.md) | `--settle` ruled a payment paid beside a failure with a cut reference |
| [settled-after-rejected-stays-rejected](settled-after-rejected-stays-rejected.md) | The engine was told `rejected` after the bank had settled |
| [settled-beside-a-failed-row](settled-beside-a-failed-row.md) | `--settle` ruled a payment paid beside its failure or pending return |
| [shard-used-before-gateways-reach-it](shard-used-before-gateways-reach-it.md) | `use-shards` was taken though the gateways could not reach the new shards |
| [share-from-before-upgrade-sends-again](share-from-before-upgrade-sends-again.md) | A transfer that left under 0.2.0 left again when the share was restored after the upgrade |
| [shifted-watch-lends-false-links](shifted-watch-lends-false-links.md) | With its counts lost after a lost entry, a lane answered `retry` for good |
| [short-balance-row-is-unreadable](short-balance-row-is-unreadable.md) | A closing balance in a short row was unreadable |
| [short-balance-without-code](short-balance-without-code.md) | A claw-back from an empty Stripe balance could wait, and pause payments |
| [short-batch-reconciles-clean](short-batch-reconciles-clean.md) | A batch that debited less than its transfers reconciled clean |
| [short-pauses-kept-a-queue-young](short-pauses-kept-a-queue-young.md) | Pauses of up to 45 minutes did not count as age |
| [short-row-swallowed-by-quotes](short-row-swallowed-by-quotes.md) | Two stray quotation marks still hid a short row |
| [shown-leaves-cost-a-bond-each](shown-leaves-cost-a-bond-each.md) | After a missed seal, each lost entry cost a bond though its leaf was shown |
| [shut-out-entry-reads-in-doubt](shut-out-entry-reads-in-doubt.md) | A statement's entry went from `cancelled` to `in_doubt` and back |
| [signed-leaf-hides-the-sealed-one](signed-leaf-hides-the-sealed-one.md) | A range demand ended without its malformed leaf, if the operator had reported a receipt for that slot |
| [silent-first-node-stalls-commands](silent-first-node-stalls-commands.md) | One frozen node stalled a cancellation for 30 s |
| [silent-lane-counts-as-upgraded](silent-lane-counts-as-upgraded.md) | `amend submit` counted a log node that it could not reach as upgraded |
| [silent-stores-keep-a-replica-out](silent-stores-keep-a-replica-out.md) | Silent stores kept an emptied replica out of its quorum |
| [simulator-copied-an-emptied-disk](simulator-copied-an-emptied-disk.md) | The simulator halted as it copied a disk that it had just emptied |
| [simulator-owed-an-end-to-cancelled-doubts](simulator-owed-an-end-to-cancelled-doubts.md) | The simulator asked more of a cancelled doubt than the manual promises |
| [slash-leaves-a-broken-receipt](slash-leaves-a-broken-receipt.md) | `slash` needed a server for a broken receipt, and stopped at one false statement |
| [slash-misses-what-statements-prove](slash-misses-what-statements-prove.md) | `slash` said that true evidence proved no offence |
| [sleeping-gateway-sends-after-ruling](sleeping-gateway-sends-after-ruling.md) | A gateway whose machine had slept could send after a ruling |
| [slow-backlog-moves-the-lead](slow-backlog-moves-the-lead.md) | A group whose disks were all behind changed its leader for nothing |
| [slow-board-moves-a-shards-lead](slow-board-moves-a-shards-lead.md) | A slow board sent a shard's lead round its replicas |
| [slow-board-spaces-marks-too-widely](slow-board-spaces-marks-too-widely.md) | A slow board spaced marks so widely that a shard's lease ran out |
| [slow-clock-resends-expired-key](slow-clock-resends-expired-key.md) | A slow clock sent an expired idempotency key again |
| [slow-clocks-ended-the-wait-for-the-log](slow-clocks-ended-the-wait-for-the-log.md) | Slow clocks ended the board's wait for the log |
| [slow-disk-blocks-every-election](slow-disk-blocks-every-election.md) | One slow disk blocked every election, and an honest operator lost the bond |
| [slow-first-status-fails-a-receipt](slow-first-status-fails-a-receipt.md) | A sound receipt was "not verified" while the first status was slow |
| [slow-ledger-outlasts-its-grants](slow-ledger-outlasts-its-grants.md) | A shard with slow disks made grants that were too old to use |
| [slow-reader-holds-a-payment-loop](slow-reader-holds-a-payment-loop.md) | A crowd of slow readers delayed a payment by over a second |
| [slow-share-never-sends-gathered-file](slow-share-never-sends-gathered-file.md) | On a slow share, a full gathered file never left |
| [slow-witness-stops-payments-unnamed](slow-witness-stops-payments-unnamed.md) | A slow witness stopped all payments, and nothing said so |
| [snapshot-of-running-lane-signs-twice](snapshot-of-running-lane-signs-twice.md) | A snapshot of a running lane signed slots twice |
| [sound-entry-behind-a-lost-one](sound-entry-behind-a-lost-one.md) | One lost entry made its account's older entries cost a bond each |
| [sound-ref-listed-as-awaiting](sound-ref-listed-as-awaiting.md) | A hold whose `ref` was paid was listed as `awaiting_ref` |
| [spare-believes-a-lone-watch](spare-believes-a-lone-watch.md) | The spare bond went on the word of one watch |
| [spelt-out-sign-gets-tick](spelt-out-sign-gets-tick.md) | A pasted bank line with its sign in words got a tick |
| [split-unit-was-an-amount](split-unit-was-an-amount.md) | `125⁺` and `E125UR` were read as amounts |
| [squatter-blocks-all-growth](squatter-blocks-all-growth.md) | After a replacement at a squatted address, nobody could merge or add a node |
| [stale-certificate-statement](stale-certificate-statement.md) | A statement was complete and verified with 5 of 11 entries |
| [stale-funding-alarm](stale-funding-alarm.md) | `status` went on saying that a funding account was short |
| [stale-look-up-reads-on-the-loop](stale-look-up-reads-on-the-loop.md) | A decision that had waited long made every replica's loop read its disk |
| [stalled-disk-slashes-the-operator](stalled-disk-slashes-the-operator.md) | A leader with a stalled disk kept the lead, and the lane missed its seals |
| [stalled-disk-stops-the-shard](stalled-disk-stops-the-shard.md) | A leader with a stalled disk stopped its shard |
| [started-gateway-slashes-during-fork-alarm](started-gateway-slashes-during-fork-alarm.md) | A gateway that had just started could have an honest operator slashed during a fork alarm |
| [starved-watches-miss-a-false-count](starved-watches-miss-a-false-count.md) | An operator starved the watches until a false count was too old to name |
| [statement-complete-but-not](statement-complete-but-not.md) | A mistyped IBAN got a passbook, and a complete statement of nothing |
| [statement-complete-while-board-is-down](statement-complete-while-board-is-down.md) | With the board down, convictions counted as none |
| [statement-complete-without-sealed-entry](statement-complete-without-sealed-entry.md) | A statement was complete without a sealed decision |
| [statement-that-refutes-itself-passes](statement-that-refutes-itself-passes.md) | `reconcile` passed statements whose own figures showed a debit that they did not list |
| [statement-with-two-currency-columns-refused](statement-with-two-currency-columns-refused.md) | A statement with two currency columns was refused |
| [status-believes-one-board-node](status-believes-one-board-node.md) | One board node made `status` call a slashed operator active, and `amend fetch` deny an amendment |
| [status-content-while-no-payment-works](status-content-while-no-payment-works.md) | `status` found nothing wrong while an unlisted replica led the ledger |
| [status-hides-low-disk](status-hides-low-disk.md) | `status` did not say that a lane was short of disk |
| [status-in-a-phrase-is-proposed-as-text](status-in-a-phrase-is-proposed-as-text.md) | A status in a phrase was proposed as text, and a pending row then matched |
| [steady-load-keeps-long-list-out](steady-load-keeps-long-list-out.md) | A steady load could keep a long list out for ever |
| [steward-never-confirms-a-return](steward-never-confirms-a-return.md) | The simulator's steward never confirmed a return that a rollback put in doubt |
| [still-held-disagrees-with-the-log](still-held-disagrees-with-the-log.md) | The log, the statement, the page and the CSV disagreed on what was still held |
| [stolen-certificate-works-until-it-expires](stolen-certificate-works-until-it-expires.md) | A stolen certificate, and a removed gateway, worked for up to two years |
| [stopped-lane-counted-as-back](stopped-lane-counted-as-back.md) | After a full stop, a lane that had stopped again counted as back |
| [stopped-reissue-is-listed-as-refused](stopped-reissue-is-listed-as-refused.md) | A reissue that was stopped for its wage's sake was listed as `refused` |
| [stores-show-passed-unchecked-places](stores-show-passed-unchecked-places.md) | `stores show` passed places that it had not checked |
| [stores-show-passes-a-lane-that-is-behind](stores-show-passes-a-lane-that-is-behind.md) | `stores show` passed a restored lane that had not caught up |
| [stranded-file-reads-at-bank](stranded-file-reads-at-bank.md) | A file that never left read `at_bank` |
| [stranger-fills-node-log](stranger-fills-node-log.md) | A stranger could fill a node's disk through its log |
| [stray-receipt-takes-a-second-bond](stray-receipt-takes-a-second-bond.md) | A receipt for an unreserved window took a second bond once that window was sealed |
| [stray-receipts-convict-nobody](stray-receipts-convict-nobody.md) | Two kinds of false receipt convicted nobody |
| [stray-transfer-and-return-cancelled-out](stray-transfer-and-return-cancelled-out.md) | A transfer to a stranger and the payee's return cancelled out |
| [streamed-answer-with-charset-unreadable](streamed-answer-with-charset-unreadable.md) | A bank's streamed answer was unreadable if it named a charset |
| [stretch-lost-before-the-upgrade](stretch-lost-before-the-upgrade.md) | A bond that a range took under 0.3.0 paid for no stretch |
| [stripe-claw-backs-pass-the-rate-limit](stripe-claw-backs-pass-the-rate-limit.md) | Claw-backs sent Stripe nearly twice its rate limit |
| [stripe-limits-were-overrun](stripe-limits-were-overrun.md) | The Stripe adapter overran Stripe's limits, and misread its errors |
| [stripe-reversal-lost-after-a-month](stripe-reversal-lost-after-a-month.md) | A Stripe reversal was lost if no gateway ran for 30 days |
| [stripe-reversal-of-another-transfer](stripe-reversal-of-another-transfer.md) | The reversal of another Stripe transfer returned a payout |
| [stripe-test-key-pays-twice](stripe-test-key-pays-twice.md) | A Stripe account's test key made a live transfer pay twice |
| [stuck-file-outlives-a-rollback](stuck-file-outlives-a-rollback.md) | A stuck bank file was still named after a rollback had made it void |
| [successful-recall-answers-in-doubt](successful-recall-answers-in-doubt.md) | A cancellation by id answered `in_doubt` though it had succeeded |
| [successors-successor-pays-twice](successors-successor-pays-twice.md) | A reissue of a failed reissue was paid, though the original had been paid after all |
| [suspense-account-hid-a-stray-return](suspense-account-hid-a-stray-return.md) | A return or reversal through the bank's own account stopped nothing |
| [table-with-hidden-debit-passes](table-with-hidden-debit-passes.md) | A table passed though its column of balances showed a missing debit |
| [text-id-paid-twice-after-resave](text-id-paid-twice-after-resave.md) | A file with ids like `="000101"` was paid again after a spreadsheet saved it |
| [third-report-is-ignored](third-report-is-ignored.md) | A file bank's second change of its word did nothing |
| [time-out-splits-stripe-rail](time-out-splits-stripe-rail.md) | A 408 from Stripe could put one gateway on a rail of its own |
| [totals-leave-out-the-first-release](totals-leave-out-the-first-release.md) | Totals silently left out the decisions of release 0.1.0 |
| [true-receipt-called-forged](true-receipt-called-forged.md) | A true receipt was called forged after a change of keys |
| [turned-away-copy-pays-twice](turned-away-copy-pays-twice.md) | A proxy's copy that the bank turned away made a receipt pay twice |
| [twin-id-over-http-is-paid-again](twin-id-over-http-is-paid-again.md) | One id in two spellings was paid twice over HTTP |
| [silent-lane-passed-for-a-mark](silent-lane-passed-for-a-mark.md) | While an added lane copied, twins were paid and sound payouts were held |
| [twins-in-one-table-are-both-paid](twins-in-one-table-are-both-paid.md) | An id and its twin in one table were both paid |
| [two-banks-one-directory-wrong-payer](two-banks-one-directory-wrong-payer.md) | Transfers left from another bank's funding account |
| [two-folders-pass-as-two-stores](two-folders-pass-as-two-stores.md) | Two folders of one bucket passed as two stores |
| [two-histories-of-020](two-histories-of-020.md) | A replica could join its group with another history, if release 0.2.0 wrote both |
| [two-old-disks-pay-twice](two-old-disks-pay-twice.md) | A lane went on from two old disks, and paid twice |
| [two-payee-banks-share-an-account](two-payee-banks-share-an-account.md) | One account number at two payee banks counted as one account |
| [two-rails-share-a-mark-pay-twice](two-rails-share-a-mark-pay-twice.md) | Two rails with one mark paid a receipt twice |
| [two-shards-grant-one-slot](two-shards-grant-one-slot.md) | Two shards granted one slot |
| [two-stray-quotes-swallow-rows](two-stray-quotes-swallow-rows.md) | Two stray quotation marks dropped the rows between them |
| [two-tokens-get-one-name](two-tokens-get-one-name.md) | Two tokens got one name |
| [unbacked-day-was-forgotten](unbacked-day-was-forgotten.md) | A day with only unbacked debits was forgotten |
| [unclear-part-is-dropped-with-another](unclear-part-is-dropped-with-another.md) | An unclear part of a return was dropped once another was recorded |
| [unclear-returns-are-dropped](unclear-returns-are-dropped.md) | Unclear returns were dropped, hidden or taken for whole ones |
| [unclear-row-or-lone-page-passes](unclear-row-or-lone-page-passes.md) | `reconcile` passed one page of a camt, and debits that looked like a balance or a total |
| [uncleared-payout-reads-in-doubt](uncleared-payout-reads-in-doubt.md) | Under a rollback's bar, a look-up and search disagreed on an uncleared payout |
| [undated-row-counted-as-booked](undated-row-counted-as-booked.md) | A row with no date counted as booked |
| [undated-stray-was-named-once](undated-stray-was-named-once.md) | A stray line with no date was named only once |
| [undecided-lines-were-forgotten](undecided-lines-were-forgotten.md) | Undecided sums, charges and credits were forgotten |
| [undo-after-an-older-refund-is-not-listed](undo-after-an-older-refund-is-not-listed.md) | An undo after a refund that was made under 0.3.0 was not listed |
| [undo-of-020-stays-returned](undo-of-020-stays-returned.md) | A return that was undone under 0.2.0 stayed in the book |
| [undocumented-look-up-reasons](undocumented-look-up-reasons.md) | `/v1/payouts` gave two reasons that no page named |
| [undone-part-reads-returned](undone-part-reads-returned.md) | A part that had been undone was told again while the ledger was silent |
| [undone-return-reads-returned](undone-return-reads-returned.md) | A return that was undone read `returned` again |
| [unfetched-release-outranks-a-fetched-one](unfetched-release-outranks-a-fetched-one.md) | A release in an unfetched file was not recalled if a later one had left |
| [unknown-bank-was-said-to-have-paid](unknown-bank-was-said-to-have-paid.md) | A mirror's entry was called executed by the bank |
| [unknown-look-up-keeps-bank-down](unknown-look-up-keeps-bank-down.md) | A bank with keys stayed down if it answered a look-up of an unknown transfer with 400 or 404 |
| [unknown-outcome-gets-tick](unknown-outcome-gets-tick.md) | A bank line for a cancelled payment got a green tick |
| [unknown-word-return-matched](unknown-word-return-matched.md) | In an export without signs, a return in unknown words was matched |
| [unmounted-share-stops-all-banks](unmounted-share-stops-all-banks.md) | One unmounted share kept the gateways from starting |
| [unpinned-watch-signs-for-an-hour](unpinned-watch-signs-for-an-hour.md) | An unpinned watch's outcomes verified for another hour |
| [unpinned-witness-hides-restore](unpinned-witness-hides-restore.md) | A restored shard paid again if its only witness had been unpinned |
| [unprovable-cases-held-every-place](unprovable-cases-held-every-place.md) | Cases that could not be proved held a watch's places for ever |
| [unread-report-is-on-no-list](unread-report-is-on-no-list.md) | A report that could not be read was on no list |
| [unreadable-account-holds-up-a-table](unreadable-account-holds-up-a-table.md) | One unreadable account holds up a whole table |
| [unreadable-object-stopped-checks](unreadable-object-stopped-checks.md) | One object that a store could not read stopped all checks of that store |
| [unrecorded-founding-goes-unreported](unrecorded-founding-goes-unreported.md) | Nothing said that a shard from 0.1.0 was not yet on the board's record |
| [unsent-follower-gives-its-receipt](unsent-follower-gives-its-receipt.md) | A payout with a `ref` gave away its whole receipt before any gateway had it |
| [unsent-payout-is-sent-by-frozen-process](unsent-payout-is-sent-by-frozen-process.md) | A frozen process could send a payout that was listed as unsent |
| [upgraded-lane-erases-lost-return](upgraded-lane-erases-lost-return.md) | In any lane that 0.2.0 had run, a new leader turned a lost return into `paid` |
| [url-without-port-fails-every-handshake](url-without-port-fails-every-handshake.md) | An address without a port failed every handshake |
| [value-date-was-called-a-repeat](value-date-was-called-a-repeat.md) | A value date was called a repeat |
| [verify-fails-payouts-own-lines](verify-fails-payouts-own-lines.md) | `verify` called true receipts false in the file that `payout` wrote |
| [verify-passes-statement-without-conviction](verify-passes-statement-without-conviction.md) | A conviction could be dropped from a saved statement |
| [waiting-rows-hold-up-their-bank](waiting-rows-hold-up-their-bank.md) | Rows that waited held up their bank's sound ones |
| [watch-forgets-a-shown-leaf](watch-forgets-a-shown-leaf.md) | A watch forgot a lost entry's shown leaf, and no statement was complete again |
| [watch-gave-up-two-entries-a-second](watch-gave-up-two-entries-a-second.md) | A watch passed two lost entries a second |
| [watch-pass-exhausts-log-heap](watch-pass-exhausts-log-heap.md) | A watch's pass lifted the limits on its connection |
| [watch-stays-minutes-behind-a-lost-tile](watch-stays-minutes-behind-a-lost-tile.md) | Watches stayed minutes behind one lost tile |
| [watch-took-silence-for-loss](watch-took-silence-for-loss.md) | A watch gave up sound entries while the log was down |
| [watch-write-waits-behind-the-public](watch-write-waits-behind-the-public.md) | A watch's write to the board waited among the public's, once it was relayed |
| [watches-drop-their-search](watches-drop-their-search.md) | The watches gave up searching a false root |
| [watches-refill-nothing-after-a-write-off](watches-refill-nothing-after-a-write-off.md) | After a write-off, no watch could refill an object |
| [watches-starved-behind-a-lost-bond](watches-starved-behind-a-lost-bond.md) | An operator that had lost a bond could starve the watches under the next |
| [whole-statement-called-incomplete](whole-statement-called-incomplete.md) | Whole statements were called incomplete |
| [windows-1252-return-matched-as-paid](windows-1252-return-matched-as-paid.md) | A return in a Windows-1252 statement was matched as paid |
| [withheld-entry-beyond-32-reads-clean](withheld-entry-beyond-32-reads-clean.md) | A withheld window concerned only its first 32 workers |
| [woken-leader-grants-after-rollback](woken-leader-grants-after-rollback.md) | A frozen leader woke among replicas on old disks, and granted at once |
| [worker-and-date-ids-refused-as-paid](worker-and-date-ids-refused-as-paid.md) | Daily ids of a worker's number and the date were refused as paid |
| [written-off-payout-reads-no-leader](written-off-payout-reads-no-leader.md) | A repeat of a written-off payout read `no_leader` for ever |
| [wrong-bank-line-gets-tick](wrong-bank-line-gets-tick.md) | A bank line of the wrong direction or currency got a tick |
| [wrong-clock-misdates-bank-file](wrong-clock-misdates-bank-file.md) | A gateway with a wrong clock asked a file bank to pay on another day |
| [wrong-clock-misreads-retry-after](wrong-clock-misreads-retry-after.md) | A gateway with a wrong clock misread a `Retry-After` date |
| [over-128-payouts-cannot-be-resumed](over-128-payouts-cannot-be-resumed.md) | Over 128 waiting payouts could not be resumed |
| [engines-connections-halt-the-log](engines-connections-halt-the-log.md) | An engine's connections halted the log, and cost the bond |
| [watch-pack-removes-the-gateways](watch-pack-removes-the-gateways.md) | A public watch's pack could sign its party's amendments |
| [retired-gateway-token-still-opens-the-log](retired-gateway-token-still-opens-the-log.md) | The log took a retired gateways' token for good |
| [nginx-error-log-holds-accounts](nginx-error-log-holds-accounts.md) | The shipped nginx file logged accounts and workers' links |
| [old-packs-keep-the-admin-token](old-packs-keep-the-admin-token.md) | An admin token from old packs could stay in use for ever |
| [new-table-readers-skip-the-guards](new-table-readers-skip-the-guards.md) | A damaged list gave one worker another's link |
| [link-to-an-impossible-account](link-to-an-impossible-account.md) | A link to an account that could not exist gave a complete statement |
| [owed-hides-a-debt](owed-hides-a-debt.md) | `owed` hid a debt, or invited a second payment |
| [stopped-doubt-is-paid](stopped-doubt-is-paid.md) | A stopped worker's doubt was paid a minute later |
| [stopped-worker-leaves-in-a-file](stopped-worker-leaves-in-a-file.md) | A stopped worker's wage left in a file that was fetched later |
| [new-leader-sends-a-stopped-payout](new-leader-sends-a-stopped-payout.md) | A new leader went on paying a stopped worker |
| [first-whole-receipt-passes-a-stop](first-whole-receipt-passes-a-stop.md) | A stopped payout's first whole receipt was given out |
| [stopped-payout-is-listed-as-refused](stopped-payout-is-listed-as-refused.md) | A stopped payout was listed as `refused`, and its batch did not count it |
| [stop-that-fits-no-decision](stop-that-fits-no-decision.md) | A stop with a slip succeeded, and stopped nobody |
| [fast-clock-ends-a-stop](fast-clock-ends-a-stop.md) | One fast clock ended a stop early |
| [ruled-unpaid-during-its-upload](ruled-unpaid-during-its-upload.md) | A transfer was ruled unpaid while its file could still be sent |
| [upload-under-su-outlives-the-lock](upload-under-su-outlives-the-lock.md) | An upload under su was taken to have ended |
| [failed-uploads-strand-every-bank-file](failed-uploads-strand-every-bank-file.md) | A transport that could not upload stranded every file |
| [paused-bank-is-still-sent-its-files](paused-bank-is-still-sent-its-files.md) | A paused file bank was still sent its files |
| [unconfirmed-fetch-sends-a-person-in-a-circle](unconfirmed-fetch-sends-a-person-in-a-circle.md) | A file whose fetch was never confirmed went round in a circle |
| [row-outside-its-batch](row-outside-its-batch.md) | A payout seemed to wait in a batch that lacked it |
| [payday-of-claw-backs-lets-a-reissue-leave](payday-of-claw-backs-lets-a-reissue-leave.md) | A reissue left in its file while a payday's reviews went first |
| [a-throw-halts-or-ends-work-in-silence](a-throw-halts-or-ends-work-in-silence.md) | A bug in a read would have halted each leader in turn |
| [older-settlement-overrules-a-return](older-settlement-overrules-a-return.md) | A late report of a settlement made a returned wage read paid |
| [held-up-order-comes-back](held-up-order-comes-back.md) | A freeze and a stop that were left with a frozen node stood again after their lifting |
| [resume-by-id-hides-a-refund](resume-by-id-hides-a-refund.md) | A repeated resumption by id hid a refund |
| [linked-rows-lose-their-order](linked-rows-lose-their-order.md) | Sound rows of a table were cancelled for later ones |
| [slow-bank-holds-a-table-with-refs](slow-bank-holds-a-table-with-refs.md) | One slow bank held up a table with refs |
| [a-mirror-is-not-a-bank](a-mirror-is-not-a-bank.md) | A mirror barred reissues, lost returns and stalled on one odd row |
| [an-import-was-not-whole](an-import-was-not-whole.md) | An import said that it was whole, or left a paid id free |
| [last-slot-halts-a-shard](last-slot-halts-a-shard.md) | One call with the greatest slot halted a shard for good |
| [cancellation-holds-up-later-facts](cancellation-holds-up-later-facts.md) | A cancellation just as the last watch stopped kept later returns out of the feed |
| [turned-away-claims-go-to-the-back](turned-away-claims-go-to-the-back.md) | Under overload, the ledger served new claims before those that it had declined |
| [site-snapshot-pays-twice](site-snapshot-pays-twice.md) | A shard and its watches went back together, and paid twice |
| [order-confirmed-with-no-copy](order-confirmed-with-no-copy.md) | An order was confirmed that no watch could give back |
| [cold-leaders-used-up-the-eras](cold-leaders-used-up-the-eras.md) | Cold leaders used up a shard's eras |
| [stale-notes-counted-as-still](stale-notes-counted-as-still.md) | A note that was out of reach counted as still |
| [late-order-undid-a-newer-one](late-order-undid-a-newer-one.md) | A late order at a gateway undid a newer one |
| [new-leader-knew-no-gateways](new-leader-knew-no-gateways.md) | A new leader of the ledger let differing gateways send |
| [return-told-before-it-was-counted](return-told-before-it-was-counted.md) | A return was told of, and then lost with no notice |
| [json-id-in-other-capitals-is-paid-again](json-id-in-other-capitals-is-paid-again.md) | A JSON line in other capitals was paid again |
| [refused-id-is-paid-after-its-terms-change](refused-id-is-paid-after-its-terms-change.md) | A refused wage was paid by its repeat after the terms changed |
| [repeat-of-over-ref-reads-invalid](repeat-of-over-ref-reads-invalid.md) | The repeat of a decision over its `ref` read as cancelled |
| [returning-gateway-sends-cash-outs-to-the-backlog](returning-gateway-sends-cash-outs-to-the-backlog.md) | A gateway that came back from a cut sent cash-outs to the backlog |
| [slow-stripe-got-no-claw-back](slow-stripe-got-no-claw-back.md) | A Stripe that took 3 s to answer never got a claw-back |
| [stripe-reread-every-claw-back](stripe-reread-every-claw-back.md) | Each start of a gateway read every claw-back of 30 days again at Stripe |
| [stop-names-no-payout-whose-receipt-is-out](stop-names-no-payout-whose-receipt-is-out.md) | A stop's answer left out a payout whose whole receipt was out |
| [restored-board-takes-every-bond](restored-board-takes-every-bond.md) | After the board was restored, the log gave receipts that it could not prove |
| [fast-clock-at-unfreeze-stops-ageing](fast-clock-at-unfreeze-stops-ageing.md) | One fast clock at an unfreeze switched the age limit off |
| [json-twin-hides-behind-anothers-id](json-twin-hides-behind-anothers-id.md) | A JSON twin passed behind another worker's id |
| [make-up-at-a-mirror-stayed-owed](make-up-at-a-mirror-stayed-owed.md) | A part that the old system had made up stayed plainly owed |
| [second-return-reads-paid](second-return-reads-paid.md) | A file bank's second return was ignored, and the wage read paid |
| [found-return-never-left-the-gateway](found-return-never-left-the-gateway.md) | The return that was to go with an execution never left a real gateway |
| [pay-naming-an-earlier-try](pay-naming-an-earlier-try.md) | A wage that was paid by hand stayed plainly owed |
| [ledger-stood-still-as-it-saved](ledger-stood-still-as-it-saved.md) | The ledger stood still each time that it saved its state |
| [cancelled-claw-back-stayed-in-doubt](cancelled-claw-back-stayed-in-doubt.md) | A claw-back that Stripe had made stayed in doubt |
| [many-gateways-starved-stripe](many-gateways-starved-stripe.md) | With 19 gateways, Stripe got a fifth of its rate |
| [one-request-at-once-was-two](one-request-at-once-was-two.md) | A gateway exceeded a low `requests_at_once` |
| [cents-under-amount-were-paid](cents-under-amount-were-paid.md) | Cents under `amount` were paid a hundred times over |
| [restored-board-convicts-old-receipts](restored-board-convicts-old-receipts.md) | A restored board convicts the honest receipts that it forgot |
| [silent-log-denies-a-claw-back](silent-log-denies-a-claw-back.md) | Beside a silent log, a claw-back that Stripe made could be ruled out |
| [one-odd-row-let-cents-be-paid](one-odd-row-let-cents-be-paid.md) | One blank amount switched off the check for cents |
| [short-fault-refused-behind-a-backlog](short-fault-refused-behind-a-backlog.md) | A short fault made the library refuse cash-outs behind a shrinking backlog |
| [seeds-that-do-not-finish](seeds-that-do-not-finish.md) | Seven new seeds of the simulator do not finish in time |
