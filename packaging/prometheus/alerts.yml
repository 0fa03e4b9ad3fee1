# Alerts on the promises. docs/operating/alerts.md says what to do about each.
# The deadlines assume the default terms: 30 s to seal, and 600 s to answer a demand.
groups:
  - name: tallyway
    interval: 2s
    rules:
      - alert: TallywaySealDeadlineNear
        expr: tallyway_board_seal_deadline_seconds < 14 or tallyway_log_seal_deadline_seconds < 14
        labels: {severity: page}
        annotations:
          summary: A window is close to its seal deadline, and missing it forfeits the bond.
          runbook: docs/operating/alerts.md#tallywaysealdeadlinenear
      - alert: TallywayDemandDeadlineNear
        expr: tallyway_board_demand_deadline_seconds < 240
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A demand is close to its deadline, and missing it forfeits the bond.
          runbook: docs/operating/alerts.md#tallywaydemanddeadlinenear
      - alert: TallywayOperatorSuspended
        expr: tallyway_board_operator_active == 0
        labels: {severity: page}
        annotations:
          summary: The operator is suspended, and no receipt can be issued.
          runbook: docs/operating/alerts.md#tallywayoperatorsuspended
      - alert: TallywayNewConviction
        expr: delta(tallyway_board_convictions[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: The board has convicted the operator.
          runbook: docs/operating/alerts.md#tallywaynewconviction
      - alert: TallywayNoWindowInHand
        expr: tallyway_log_windows_in_hand == 0 and tallyway_raft_leading == 1 and tallyway_log_paused == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A lane has no window, so it refuses every new decision.
          runbook: docs/operating/alerts.md#tallywaynowindowinhand
      - alert: TallywayBoardStalled
        expr: tallyway_board_certificate_age_seconds > 5
        for: 15s
        labels: {severity: page}
        annotations:
          summary: A board node has completed no certificate for several seconds.
          runbook: docs/operating/alerts.md#tallywayboardstalled
      - alert: TallywayBoardDisagrees
        expr: tallyway_board_disagreements_total > 0 or tallyway_watch_board_forked == 1
        labels: {severity: page}
        annotations:
          summary: Board nodes have signed different states.
          runbook: docs/operating/alerts.md#tallywayboarddisagrees
      - alert: TallywayBoardPartyLied
        expr: tallyway_board_lies_total > 0
        labels: {severity: page}
        annotations:
          summary: A board leader signed a bad block, or two blocks for one height.
          runbook: docs/operating/alerts.md#tallywayboardpartylied
      - alert: TallywayAuditBehind
        expr: tallyway_watch_audit_lag_seconds > 120
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A watch is minutes behind, and payments stop when all pinned watches are 10 minutes behind.
          runbook: docs/operating/alerts.md#tallywayauditbehind
      - alert: TallywayWatchStopped
        expr: tallyway_watch_stopped == 1
        labels: {severity: page}
        annotations:
          summary: A watch has found a wrong root, and vouches for nothing more.
          runbook: docs/operating/alerts.md#tallywaywatchstopped
      - alert: TallywayPaymentsInDoubt
        expr: tallyway_ledger_payments_in_doubt > 0 and tallyway_raft_leading == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Payments have been claimed for minutes with no answer from the bank.
          runbook: docs/operating/alerts.md#tallywaypaymentsindoubt
      - alert: TallywayPayoutsNeedAPerson
        expr: sum by (reason) (max_over_time(tallyway_log_payouts_needing_person[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The log has left payouts to a person, and does not finish them by itself.
          runbook: docs/operating/alerts.md#tallywaypayoutsneedaperson
      - alert: TallywayShardFoundedAgain
        expr: tallyway_ledger_founded_again == 1
        labels: {severity: page}
        annotations:
          summary: A ledger shard was founded a second time, and grants no payment.
          runbook: docs/operating/alerts.md#tallywayshardfoundedagain
      - alert: TallywayShardRolledBack
        expr: tallyway_ledger_rolled_back == 1
        labels: {severity: page}
        annotations:
          summary: A ledger shard is behind what the board or a watch has seen of it, and grants no payment.
          runbook: docs/operating/alerts.md#tallywayshardrolledback
      - alert: TallywayShardUnwitnessed
        expr: tallyway_ledger_unwitnessed_seconds > 60
        labels: {severity: page}
        annotations:
          summary: No pinned watch witnesses a ledger shard, so each payment waits for the board.
          runbook: docs/operating/alerts.md#tallywayshardunwitnessed
      - alert: TallywayShardOutOfTouch
        expr: tallyway_ledger_lease_seconds == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A ledger shard has not reached the board for 15 s, so it grants no payment.
          runbook: docs/operating/alerts.md#tallywayshardoutoftouch
      - alert: TallywayBankDown
        expr: tallyway_gateway_bank_up == 0
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: A gateway cannot hand payments to a bank.
          runbook: docs/operating/alerts.md#tallywaybankdown
      - alert: TallywayPayerFault
        expr: max by (bank) (max_over_time(tallyway_gateway_bank_payer_faults[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Payments wait at a bank until the payer mends its key, account or funds.
          runbook: docs/operating/alerts.md#tallywaypayerfault
      - alert: TallywayBankContradictsItself
        expr: max by (bank) (tallyway_gateway_bank_disputes) > 0
        labels: {severity: warn}
        annotations:
          summary: A bank has reported a transfer both as settled and as rejected.
          runbook: docs/operating/alerts.md#tallywaybankcontradictsitself
      - alert: TallywayBankReportUnread
        expr: max by (bank) (tallyway_gateway_bank_unread_reports) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: A bank's report cannot be read, so its payments may have failed unseen.
          runbook: docs/operating/alerts.md#tallywaybankreportunread
      - alert: TallywayPayeeNameMismatch
        expr: max by (bank) (tallyway_gateway_bank_name_mismatches) > 0
        labels: {severity: warn}
        annotations:
          summary: A bank has found a payee whose name does not match the account.
          runbook: docs/operating/alerts.md#tallywaypayeenamemismatch
      - alert: TallywayGatewayStatusStale
        expr: tallyway_gateway_status_age_seconds > 10
        for: 15s
        labels: {severity: page}
        annotations:
          summary: A gateway has lost the board, and stops paying from open windows at 15 s.
          runbook: docs/operating/alerts.md#tallywaygatewaystatusstale
      - alert: TallywayGroupHasNoLeader
        expr: tallyway_raft_has_leader == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: A replica knows of no leader.
          runbook: docs/operating/alerts.md#tallywaygrouphasnoleader
      - alert: TallywayDamageFound
        expr: increase(tallyway_raft_damage_total[1h]) > 0 or increase(tallyway_objects_mended_total[1h]) > 0 or increase(tallyway_watch_mirrors_discarded_total[1h]) > 0
        labels: {severity: warn}
        annotations:
          summary: A node's files failed a checksum.
          runbook: docs/operating/alerts.md#tallywaydamagefound
      - alert: TallywayObjectStoreFailing
        expr: tallyway_object_stores_failing > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: An object store gives no answer, or takes no upload.
          runbook: docs/operating/alerts.md#tallywayobjectstorefailing
      - alert: TallywayObjectsLacking
        expr: tallyway_objects_lacking > 0
        for: 1h
        labels: {severity: warn}
        annotations:
          summary: Closed history has had fewer copies than it should for an hour.
          runbook: docs/operating/alerts.md#tallywayobjectslacking
      - alert: TallywayHistoryUnreadable
        expr: increase(tallyway_object_reads_failed_total[2m]) > 0 or tallyway_object_stores_failing > 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A node found no sound copy of some closed history, or two of its stores fail.
          runbook: docs/operating/alerts.md#tallywayhistoryunreadable
      - alert: TallywayDiskLow
        expr: tallyway_disk_free_bytes < 10 * 2^30 or predict_linear(tallyway_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: A node's disk has under 10 GiB free, or will be full within six hours.
          runbook: docs/operating/alerts.md#tallywaydisklow
      - alert: TallywayHeapNearlyFull
        # The metric counts garbage, so its least reading stands for what is live.
        expr: min_over_time(tallyway_heap_used_bytes[15m]) > 0.8 * tallyway_heap_max_bytes or tallyway_log_accounts > 0.8 * tallyway_log_accounts_limit
        for: 5m
        labels: {severity: page}
        annotations:
          summary: A node's heap stays over 80% full, or a lane has over 80% of the accounts that its heap allows.
          runbook: docs/operating/alerts.md#tallywayheapnearlyfull
      - alert: TallywayCertificateExpiring
        expr: tallyway_certificate_expiry_time_seconds - time() < 30 * 86400
        labels: {severity: warn}
        annotations:
          summary: A node's TLS certificate expires within 30 days.
          runbook: docs/operating/alerts.md#tallywaycertificateexpiring
      - alert: TallywayNodeDown
        expr: up{job="tallyway"} == 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: Prometheus cannot reach a node, so its other alerts are blind.
          runbook: docs/operating/alerts.md#tallywaynodedown
