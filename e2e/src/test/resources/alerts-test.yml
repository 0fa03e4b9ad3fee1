# Each alert stays quiet while all is well, and fires once its fault has lasted.
rule_files: [../../../../packaging/prometheus/alerts.yml]
evaluation_interval: 10s
tests:
  - name: TallywaySealDeadlineNear
    interval: 1m
    input_series:
      - {series: 'tallyway_board_seal_deadline_seconds', values: 27x9 13x15}
      - {series: 'tallyway_log_seal_deadline_seconds', values: NaN}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywaySealDeadlineNear, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywaySealDeadlineNear
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A window is close to its seal deadline, and missing it forfeits the bond.
              runbook: docs/operating/alerts.md#tallywaysealdeadlinenear
  - name: TallywayDemandDeadlineNear
    interval: 1m
    input_series:
      - {series: 'tallyway_board_demand_deadline_seconds', values: 450x9 200x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayDemandDeadlineNear, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayDemandDeadlineNear
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A demand is close to its deadline, and missing it forfeits the bond.
              runbook: docs/operating/alerts.md#tallywaydemanddeadlinenear
  - name: TallywayOperatorSuspended
    interval: 1m
    input_series:
      - {series: 'tallyway_board_operator_active', values: 1x9 0x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayOperatorSuspended, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayOperatorSuspended
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The operator is suspended, and no receipt can be issued.
              runbook: docs/operating/alerts.md#tallywayoperatorsuspended
  - name: TallywayNewConviction
    interval: 1m
    input_series:
      - {series: 'tallyway_board_convictions', values: 1x9 2x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayNewConviction, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayNewConviction
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The board has convicted the operator.
              runbook: docs/operating/alerts.md#tallywaynewconviction
  - name: TallywayNoWindowInHand
    interval: 1m
    input_series:
      - {series: 'tallyway_log_windows_in_hand', values: 3x9 0x15}
      - {series: 'tallyway_raft_leading', values: 1x9 1x15}
      - {series: 'tallyway_log_paused', values: 0x9 0x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayNoWindowInHand, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayNoWindowInHand
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A lane has no window, so it refuses every new decision.
              runbook: docs/operating/alerts.md#tallywaynowindowinhand
  - name: TallywayBoardStalled
    interval: 1m
    input_series:
      - {series: 'tallyway_board_certificate_age_seconds', values: 0.3x9 20x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayBoardStalled, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayBoardStalled
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A board node has completed no certificate for several seconds.
              runbook: docs/operating/alerts.md#tallywayboardstalled
  - name: TallywayBoardDisagrees
    interval: 1m
    input_series:
      - {series: 'tallyway_board_disagreements_total', values: 0x9 1x15}
      - {series: 'tallyway_watch_board_forked', values: 0x9 0x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayBoardDisagrees, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayBoardDisagrees
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Board nodes have signed different states.
              runbook: docs/operating/alerts.md#tallywayboarddisagrees
  - name: TallywayBoardPartyLied
    interval: 1m
    input_series:
      - {series: 'tallyway_board_lies_total', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayBoardPartyLied, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayBoardPartyLied
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A board leader signed a bad block, or two blocks for one height.
              runbook: docs/operating/alerts.md#tallywayboardpartylied
  - name: TallywayAuditBehind
    interval: 1m
    input_series:
      - {series: 'tallyway_watch_audit_lag_seconds', values: 1x9 130x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayAuditBehind, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayAuditBehind
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A watch is minutes behind, and payments stop when all pinned watches are 10 minutes behind.
              runbook: docs/operating/alerts.md#tallywayauditbehind
  - name: TallywayWatchStopped
    interval: 1m
    input_series:
      - {series: 'tallyway_watch_stopped', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayWatchStopped, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayWatchStopped
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A watch has found a wrong root, and vouches for nothing more.
              runbook: docs/operating/alerts.md#tallywaywatchstopped
  - name: TallywayPaymentsInDoubt
    interval: 1m
    input_series:
      - {series: 'tallyway_ledger_payments_in_doubt', values: 0x9 3x15}
      - {series: 'tallyway_raft_leading', values: 1x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayPaymentsInDoubt, exp_alerts: []}
      - eval_time: 16m
        alertname: TallywayPaymentsInDoubt
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Payments have been claimed for minutes with no answer from the bank.
              runbook: docs/operating/alerts.md#tallywaypaymentsindoubt
  - name: TallywayPayoutsNeedAPerson
    interval: 1m
    input_series:
      - {series: 'tallyway_log_payouts_needing_person{instance="a", reason="too_old"}', values: 0x9 20 20 0x13}
      - {series: 'tallyway_log_payouts_needing_person{instance="b", reason="too_old"}', values: 0x11 20x12}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayPayoutsNeedAPerson, exp_alerts: []}
      - eval_time: 13m
        alertname: TallywayPayoutsNeedAPerson
        exp_alerts:
          - exp_labels: {severity: page, reason: too_old}
            exp_annotations:
              summary: The log has left payouts to a person, and does not finish them by itself.
              runbook: docs/operating/alerts.md#tallywaypayoutsneedaperson
  - name: TallywayShardFoundedAgain
    interval: 1m
    input_series:
      - {series: 'tallyway_ledger_founded_again', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayShardFoundedAgain, exp_alerts: []}
      - eval_time: 11m
        alertname: TallywayShardFoundedAgain
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A ledger shard was founded a second time, and grants no payment.
              runbook: docs/operating/alerts.md#tallywayshardfoundedagain
  - name: TallywayShardRolledBack
    interval: 1m
    input_series:
      - {series: 'tallyway_ledger_rolled_back', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayShardRolledBack, exp_alerts: []}
      - eval_time: 11m
        alertname: TallywayShardRolledBack
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A ledger shard is behind what the board or a watch has seen of it, and grants no payment.
              runbook: docs/operating/alerts.md#tallywayshardrolledback
  - name: TallywayShardUnwitnessed
    interval: 1m
    input_series:
      - {series: 'tallyway_ledger_unwitnessed_seconds', values: 0x9 90x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayShardUnwitnessed, exp_alerts: []}
      - eval_time: 11m
        alertname: TallywayShardUnwitnessed
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No pinned watch witnesses a ledger shard, so each payment waits for the board.
              runbook: docs/operating/alerts.md#tallywayshardunwitnessed
  - name: TallywayShardOutOfTouch
    interval: 1m
    input_series:
      - {series: 'tallyway_ledger_lease_seconds', values: 14x9 0x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayShardOutOfTouch, exp_alerts: []}
      - eval_time: 12m
        alertname: TallywayShardOutOfTouch
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A ledger shard has not reached the board for 15 s, so it grants no payment.
              runbook: docs/operating/alerts.md#tallywayshardoutoftouch
  - name: TallywayBankDown
    interval: 1m
    input_series:
      - {series: 'tallyway_gateway_bank_up', values: 1x9 0x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayBankDown, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayBankDown
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: A gateway cannot hand payments to a bank.
              runbook: docs/operating/alerts.md#tallywaybankdown
  - name: TallywayPayerFault
    interval: 1m
    input_series:
      - {series: 'tallyway_gateway_bank_payer_faults{bank="bank-3"}', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayPayerFault, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayPayerFault
        exp_alerts:
          - exp_labels: {severity: page, bank: bank-3}
            exp_annotations:
              summary: Payments wait at a bank until the payer mends its key, account or funds.
              runbook: docs/operating/alerts.md#tallywaypayerfault
  - name: TallywayBankContradictsItself
    interval: 1m
    input_series:
      - {series: 'tallyway_gateway_bank_disputes{bank="bank-3"}', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayBankContradictsItself, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayBankContradictsItself
        exp_alerts:
          - exp_labels: {severity: warn, bank: bank-3}
            exp_annotations:
              summary: A bank has reported a transfer both as settled and as rejected.
              runbook: docs/operating/alerts.md#tallywaybankcontradictsitself
  - name: TallywayBankReportUnread
    interval: 1m
    input_series:
      - {series: 'tallyway_gateway_bank_unread_reports{bank="bank-3"}', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayBankReportUnread, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayBankReportUnread
        exp_alerts:
          - exp_labels: {severity: page, bank: bank-3}
            exp_annotations:
              summary: A bank's report cannot be read, so its payments may have failed unseen.
              runbook: docs/operating/alerts.md#tallywaybankreportunread
  - name: TallywayPayeeNameMismatch
    interval: 1m
    input_series:
      - {series: 'tallyway_gateway_bank_name_mismatches{bank="bank-3"}', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayPayeeNameMismatch, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayPayeeNameMismatch
        exp_alerts:
          - exp_labels: {severity: warn, bank: bank-3}
            exp_annotations:
              summary: A bank has found a payee whose name does not match the account.
              runbook: docs/operating/alerts.md#tallywaypayeenamemismatch
  - name: TallywayGatewayStatusStale
    interval: 1m
    input_series:
      - {series: 'tallyway_gateway_status_age_seconds', values: 0.5x9 40x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayGatewayStatusStale, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayGatewayStatusStale
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A gateway has lost the board, and stops paying from open windows at 15 s.
              runbook: docs/operating/alerts.md#tallywaygatewaystatusstale
  - name: TallywayGroupHasNoLeader
    interval: 1m
    input_series:
      - {series: 'tallyway_raft_has_leader', values: 1x9 0x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayGroupHasNoLeader, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayGroupHasNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A replica knows of no leader.
              runbook: docs/operating/alerts.md#tallywaygrouphasnoleader
  - name: TallywayDamageFound
    interval: 1m
    input_series:
      - {series: 'tallyway_raft_damage_total', values: 0x9 1x15}
      - {series: 'tallyway_watch_mirrors_discarded_total', values: 0x9 0x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayDamageFound, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayDamageFound
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: A node's files failed a checksum.
              runbook: docs/operating/alerts.md#tallywaydamagefound
  - name: TallywayObjectStoreFailing
    interval: 1m
    input_series:
      - {series: 'tallyway_object_stores_failing', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayObjectStoreFailing, exp_alerts: []}
      - eval_time: 16m
        alertname: TallywayObjectStoreFailing
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: An object store gives no answer, or takes no upload.
              runbook: docs/operating/alerts.md#tallywayobjectstorefailing
  - name: TallywayObjectsLacking
    interval: 1m
    input_series:
      - {series: 'tallyway_objects_lacking', values: 0x9 3x90}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayObjectsLacking, exp_alerts: []}
      - eval_time: 80m
        alertname: TallywayObjectsLacking
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: Closed history has had fewer copies than it should for an hour.
              runbook: docs/operating/alerts.md#tallywayobjectslacking
  - name: TallywayHistoryUnreadable
    interval: 1m
    input_series:
      - {series: 'tallyway_object_reads_failed_total', values: 0x9 1+1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayHistoryUnreadable, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayHistoryUnreadable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A node found no sound copy of some closed history, or two of its stores fail.
              runbook: docs/operating/alerts.md#tallywayhistoryunreadable
  - name: TallywayDiskLow
    interval: 1m
    input_series:
      - {series: 'tallyway_disk_free_bytes', values: 90000000000x9 5000000000x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayDiskLow, exp_alerts: []}
      - eval_time: 21m
        alertname: TallywayDiskLow
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A node's disk has under 10 GiB free, or will be full within six hours.
              runbook: docs/operating/alerts.md#tallywaydisklow
  - name: TallywayHeapNearlyFull
    interval: 1m
    input_series:
      - {series: 'tallyway_heap_used_bytes{instance="full"}', values: 790x19 810x25}
      - {series: 'tallyway_heap_max_bytes{instance="full"}', values: 1000x45}
      # Garbage fills this one again after each collection.
      - {series: 'tallyway_heap_used_bytes{instance="busy"}', values: 300 950x10 300 950x10 300 950x10 300 950x10}
      - {series: 'tallyway_heap_max_bytes{instance="busy"}', values: 1000x45}
    alert_rule_test:
      - {eval_time: 19m, alertname: TallywayHeapNearlyFull, exp_alerts: []}
      - eval_time: 45m
        alertname: TallywayHeapNearlyFull
        exp_alerts:
          - exp_labels: {severity: page, instance: full}
            exp_annotations:
              summary: A node's heap stays over 80% full, or a lane has over 80% of the accounts that its heap allows.
              runbook: docs/operating/alerts.md#tallywayheapnearlyfull
  - name: TallywayCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'tallyway_certificate_expiry_time_seconds', values: 60000000x9 1000000x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayCertificateExpiring, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: A node's TLS certificate expires within 30 days.
              runbook: docs/operating/alerts.md#tallywaycertificateexpiring
  - name: TallywayNodeDown
    interval: 1m
    input_series:
      - {series: 'up{job="tallyway"}', values: 1x9 0x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayNodeDown, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayNodeDown
        exp_alerts:
          - exp_labels: {severity: warn, job: tallyway}
            exp_annotations:
              summary: Prometheus cannot reach a node, so its other alerts are blind.
              runbook: docs/operating/alerts.md#tallywaynodedown
  - name: the log's own view of the deadline
    interval: 1m
    input_series:
      - {series: 'tallyway_log_seal_deadline_seconds', values: 27x9 5x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywaySealDeadlineNear, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywaySealDeadlineNear
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A window is close to its seal deadline, and missing it forfeits the bond.
              runbook: docs/operating/alerts.md#tallywaysealdeadlinenear
  - name: a fork that a watch saw
    interval: 1m
    input_series:
      - {series: 'tallyway_watch_board_forked', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayBoardDisagrees, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayBoardDisagrees
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Board nodes have signed different states.
              runbook: docs/operating/alerts.md#tallywayboarddisagrees
  - name: a watch's damaged mirror
    interval: 1m
    input_series:
      - {series: 'tallyway_watch_mirrors_discarded_total', values: 0x9 1x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayDamageFound, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayDamageFound
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: A node's files failed a checksum.
              runbook: docs/operating/alerts.md#tallywaydamagefound
  - name: a large disk that fills fast
    interval: 1m
    input_series:
      - {series: 'tallyway_disk_free_bytes', values: 500000000000-2000000000x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayDiskLow, exp_alerts: []}
      - eval_time: 15m
        alertname: TallywayDiskLow
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A node's disk has under 10 GiB free, or will be full within six hours.
              runbook: docs/operating/alerts.md#tallywaydisklow
  - name: a lane that nears its limit of accounts
    interval: 1m
    input_series:
      - {series: 'tallyway_log_accounts', values: 790x9 810x10}
      - {series: 'tallyway_log_accounts_limit', values: 1000x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayHeapNearlyFull, exp_alerts: []}
      - eval_time: 16m
        alertname: TallywayHeapNearlyFull
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: A node's heap stays over 80% full, or a lane has over 80% of the accounts that its heap allows.
              runbook: docs/operating/alerts.md#tallywayheapnearlyfull
  - name: a paused log needs no window
    interval: 1m
    input_series:
      - {series: 'tallyway_log_windows_in_hand', values: 0x10}
      - {series: 'tallyway_raft_leading', values: 1x10}
      - {series: 'tallyway_log_paused', values: 1x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayNoWindowInHand, exp_alerts: []}
  - name: doubts that settle by themselves
    interval: 1m
    input_series:
      - {series: 'tallyway_ledger_payments_in_doubt', values: 0 4 4 0 2 2 2 0 1 1}
      - {series: 'tallyway_raft_leading', values: 1x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: TallywayPaymentsInDoubt, exp_alerts: []}
