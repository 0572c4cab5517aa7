# Each alert fires for the instance "faulty" and not for "normal".
# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="curlew",instance="normal"}', values: 1x40 }
      - { series: 'up{job="curlew",instance="faulty"}', values: 0x40 }
    alert_rule_test:
      - alertname: CurlewNodeDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty, job: curlew }
            exp_annotations:
              summary: 'faulty does not answer scrapes.'
  - interval: 1m
    input_series:
      - { series: 'curlew_ready{instance="normal"}', values: 1x40 }
      - { series: 'curlew_ready{instance="faulty"}', values: 0x40 }
    alert_rule_test:
      - alertname: CurlewNodeNotReady
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'faulty is not ready. Its /ready has the reason.'
  # The faulty node is in a crash loop, and the normal one restarts once.
  - interval: 1m
    input_series:
      - { series: 'curlew_ready{instance="normal"}', values: 1x5 stale 0 1x5 }
      - { series: 'curlew_ready{instance="faulty"}', values: 0 stale 0 stale stale 0 stale 0 stale }
    alert_rule_test:
      - alertname: CurlewNodeNotReady
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'faulty is not ready. Its /ready has the reason.'
  - interval: 1m
    input_series:
      - { series: 'curlew_ledger_height{instance="normal"}', values: 0+60x40 }
      - { series: 'curlew_ledger_height{instance="faulty"}', values: 7x40 }
    alert_rule_test:
      - alertname: CurlewLedgerStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'faulty gets no blocks. It is cut off, or the ledger has no quorum.'
  - interval: 1m
    input_series:
      - { series: 'curlew_transport_protocol_mismatches_total{instance="normal"}', values: 3x40 }
      - { series: 'curlew_transport_protocol_mismatches_total{instance="faulty"}', values: 0+5x40 }
    alert_rule_test:
      - alertname: CurlewProtocolMismatch
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'A peer of faulty has another protocol version or genesis. The log names it.'
  - interval: 1m
    input_series:
      - { series: 'curlew_consensus_diverging_peers{instance="normal"}', values: 0x40 }
      - { series: 'curlew_consensus_diverging_peers{instance="faulty"}', values: 4x40 }
    alert_rule_test:
      - alertname: CurlewReleasesDiverge
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'Ledger nodes have another result than faulty. `curlew protocol status` names those to roll back.'
  - interval: 1m
    input_series:
      - { series: 'curlew_transport_queue_overflows_total{instance="normal"}', values: 3x40 }
      - { series: 'curlew_transport_queue_overflows_total{instance="faulty"}', values: 0+5x40 }
    alert_rule_test:
      - alertname: CurlewSendQueueOverflow
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'A peer of faulty, or its link, is too slow.'
  - interval: 1m
    input_series:
      - { series: 'curlew_verdict_latency_seconds_bucket{le="2.0",instance="normal"}', values: 0+995x40 }
      - { series: 'curlew_verdict_latency_seconds_bucket{le="2.0",instance="faulty"}', values: 0+900x40 }
      - { series: 'curlew_verdict_latency_seconds_bucket{le="5.0",instance="normal"}', values: 0+1000x40 }
      - { series: 'curlew_verdict_latency_seconds_bucket{le="5.0",instance="faulty"}', values: 0+1000x40 }
      - { series: 'curlew_verdict_latency_seconds_bucket{le="+Inf",instance="normal"}', values: 0+1000x40 }
      - { series: 'curlew_verdict_latency_seconds_bucket{le="+Inf",instance="faulty"}', values: 0+1000x40 }
    alert_rule_test:
      - alertname: CurlewVerdictLatencyHigh
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'More than 1% of the verdicts at faulty take over 2 s.'
  - interval: 1m
    input_series:
      - { series: 'curlew_pending_payments{instance="normal"}', values: 5x40 }
      - { series: 'curlew_pending_payments{instance="faulty"}', values: 5x40 }
      - { series: 'curlew_verdicts_total{instance="normal"}', values: 0+9x40 }
      - { series: 'curlew_verdicts_total{instance="faulty"}', values: 9x40 }
    alert_rule_test:
      - alertname: CurlewPaymentsStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'faulty has pending payments and gets no verdicts.'
  - interval: 1m
    input_series:
      - { series: 'curlew_refused_transactions_total{instance="normal"}', values: 0+1x40 }
      - { series: 'curlew_refused_transactions_total{instance="faulty"}', values: 0+50x40 }
      - { series: 'curlew_accepted_transactions_total{instance="normal"}', values: 0+1000x40 }
      - { series: 'curlew_accepted_transactions_total{instance="faulty"}', values: 0+1000x40 }
    alert_rule_test:
      - alertname: CurlewRefusalRateHigh
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'The ledger refuses more than 1% of the attempts of faulty.'
  - interval: 1m
    input_series:
      - { series: 'curlew_suspended_auditors{instance="normal"}', values: 0x40 }
      - { series: 'curlew_suspended_auditors{instance="faulty"}', values: 2x40 }
    alert_rule_test:
      - alertname: CurlewAuditorsSuspended
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'Auditors are down or slow. "curlew auditor list" names them.'
  - interval: 1m
    input_series:
      - { series: 'curlew_stored_transactions{live_holders="5",instance="normal"}', values: 0x40 }
      - { series: 'curlew_stored_transactions{live_holders="5",instance="faulty"}', values: 3x40 }
      - { series: 'curlew_stored_transactions{live_holders="6",instance="normal"}', values: 9x40 }
      - { series: 'curlew_stored_transactions{live_holders="6",instance="faulty"}', values: 9x40 }
    alert_rule_test:
      - alertname: CurlewFewLiveHolders
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'Payments have only 4 or 5 live holders. Start or replace the missing auditors.'
  - interval: 1m
    input_series:
      - { series: 'curlew_stored_transactions{live_holders="3",instance="normal"}', values: 0x40 }
      - { series: 'curlew_stored_transactions{live_holders="3",instance="faulty"}', values: 3x40 }
      - { series: 'curlew_stored_transactions{live_holders="4",instance="normal"}', values: 9x40 }
      - { series: 'curlew_stored_transactions{live_holders="4",instance="faulty"}', values: 9x40 }
    alert_rule_test:
      - alertname: CurlewLiveHoldersBelowThreshold
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'Payments have fewer than 4 live holders, and cannot be audited until auditors return.'
  - interval: 1m
    input_series:
      - { series: 'curlew_resharing_campaigns{instance="normal"}', values: 1x40 }
      - { series: 'curlew_resharing_campaigns{instance="faulty"}', values: 1x40 }
      - { series: 'curlew_resharing_pending_positions{instance="normal"}', values: 900-9x40 }
      - { series: 'curlew_resharing_pending_positions{instance="faulty"}', values: 900x40 }
    alert_rule_test:
      - alertname: CurlewResharingStalled
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'A resharing campaign makes no progress. "curlew status" shows it.'
  - interval: 1m
    input_series:
      - { series: 'curlew_resharing_stranded_transactions{instance="normal"}', values: 0x40 }
      - { series: 'curlew_resharing_stranded_transactions{instance="faulty"}', values: 1x40 }
    alert_rule_test:
      - alertname: CurlewTransactionsStranded
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'Resharing found transactions with fewer than 4 holders. Check "curlew holders".'
  - interval: 1m
    input_series:
      - { series: 'curlew_checkpoint_lag_seconds{instance="normal"}', values: 30x40 }
      - { series: 'curlew_checkpoint_lag_seconds{instance="faulty"}', values: 0+60x40 }
      - { series: 'curlew_checkpoint_interval_seconds{instance="normal"}', values: 15x40 }
      - { series: 'curlew_checkpoint_interval_seconds{instance="faulty"}', values: 15x40 }
    alert_rule_test:
      - alertname: CurlewCheckpointLagHigh
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'Checkpoints are late, so breaches of daily limits show late. "curlew status" has the cause.'
  - interval: 1m
    input_series:
      - { series: 'curlew_stale_exposure_groups{instance="normal"}', values: 0x40 }
      - { series: 'curlew_stale_exposure_groups{instance="restarted"}', values: 0x29 3 0x9 }
      - { series: 'curlew_stale_exposure_groups{instance="faulty"}', values: 0x28 1x11 }
    alert_rule_test:
      - alertname: CurlewDailyExposureStale
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'At faulty, daily_exposure is stale, so a breach may not show. "curlew status" has the cause.'
  - interval: 1m
    input_series:
      - { series: 'curlew_unconfirmed_clock_step{instance="normal"}', values: 0x40 }
      - { series: 'curlew_unconfirmed_clock_step{instance="faulty"}', values: 1x40 }
    alert_rule_test:
      - alertname: CurlewClockStepUnconfirmed
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'The attested time has stepped by over a day, and cuts off no date. Correct the clocks, or run "curlew day confirm".'
  - interval: 1m
    input_series:
      - { series: 'curlew_lost_transactions{instance="normal"}', values: 0x40 }
      - { series: 'curlew_lost_transactions{instance="faulty"}', values: 1x40 }
    alert_rule_test:
      - alertname: CurlewWriteOffNeeded
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'Transactions have lost their holders. No day closes until "curlew write-off".'
  - interval: 1m
    input_series:
      - { series: 'curlew_abandoned_draws_total{member="m01",instance="normal"}', values: 0x24 5000x15 }
      - { series: 'curlew_abandoned_draws_total{member="m01",instance="faulty"}', values: 0+9x40 }
    alert_rule_test:
      - alertname: CurlewMemberAbandonsDraws
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty, member: m01 }
            exp_annotations:
              summary: 'm01 keeps discarding committees. Its gateway is failing, or it is choosing its auditors.'
  - interval: 1m
    input_series:
      - { series: 'curlew_invalid_deals_total{node="m01",instance="normal"}', values: 1x40 }
      - { series: 'curlew_invalid_deals_total{node="m01",instance="faulty"}', values: _x25 1x15 }
    alert_rule_test:
      - alertname: CurlewInvalidDeals
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty, node: m01 }
            exp_annotations:
              summary: 'm01 sent invalid shares to faulty.'
  - interval: 1m
    input_series:
      - { series: 'curlew_invalid_answers_total{node="f01-a1",instance="normal"}', values: 1x40 }
      - { series: 'curlew_invalid_answers_total{node="f01-a1",instance="faulty"}', values: 1+1x40 }
    alert_rule_test:
      - alertname: CurlewInvalidAnswers
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty, node: f01-a1 }
            exp_annotations:
              summary: 'f01-a1 sent invalid answers to faulty.'
  - interval: 1m
    input_series:
      - { series: 'curlew_consensus_equivocations_total{instance="normal"}', values: 0x40 }
      - { series: 'curlew_consensus_equivocations_total{instance="faulty"}', values: 0x24 1x15 }
      - { series: 'curlew_consensus_invalid_shares_total{instance="normal"}', values: 0x40 }
      - { series: 'curlew_consensus_invalid_shares_total{instance="faulty"}', values: 0x40 }
    alert_rule_test:
      - alertname: CurlewLedgerNodeFaulty
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'faulty received conflicting votes or invalid signature shares.'
  - interval: 1m
    input_series:
      - { series: 'curlew_consensus_nullified_views_total{instance="normal"}', values: 4x40 }
      - { series: 'curlew_consensus_nullified_views_total{instance="faulty"}', values: 0+5x40 }
    alert_rule_test:
      - alertname: CurlewLeaderMissesViews
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty }
            exp_annotations:
              summary: 'A ledger node misses its turns as leader.'
  - interval: 1m
    input_series:
      - { series: 'curlew_ledger_height{instance="normal"}', values: 2000+1500x40 }
      - { series: 'curlew_segment_height{instance="normal"}', values: 1000+1500x40 }
      - { series: 'curlew_ledger_height{instance="faulty"}', values: 2000+1500x40 }
      - { series: 'curlew_segment_height{instance="faulty"}', values: 1000x40 }
    alert_rule_test:
      - alertname: CurlewSegmentsBehind
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: faulty }
            exp_annotations:
              summary: 'The ledger certifies no segments, so it prunes no blocks. The log of faulty or another ledger node has the cause.'
  - interval: 1m
    input_series:
      - { series: 'curlew_stage_duration_seconds_bucket{instance="normal",stage="ordering",le="0.5"}', values: 0+100x40 }
      - { series: 'curlew_stage_duration_seconds_bucket{instance="normal",stage="ordering",le="+Inf"}', values: 0+100x40 }
      - { series: 'curlew_stage_duration_seconds_bucket{instance="faulty",stage="ordering",le="1.0"}', values: 0+50x40 }
      - { series: 'curlew_stage_duration_seconds_bucket{instance="faulty",stage="ordering",le="+Inf"}', values: 0+100x40 }
    alert_rule_test:
      - alertname: CurlewStageSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, instance: faulty, stage: ordering }
            exp_annotations:
              summary: 'At faulty, payments wait in the stage ordering. "curlew diagnose" names the cause.'
  - interval: 1m
    input_series:
      - { series: 'curlew_excluded_node{node="normal"}', values: 0x40 }
      - { series: 'curlew_slow_node{node="normal"}', values: 0x27 1 0x12 }
      - { series: 'curlew_excluded_node{node="faulty"}', values: 1x40 }
      - { series: 'curlew_slow_node{node="needed"}', values: 1x40 }
    alert_rule_test:
      - alertname: CurlewNodeSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, node: faulty }
            exp_annotations:
              summary: 'faulty is slower than its peers. "curlew diagnose" names the stage and the cause.'
          - exp_labels: { severity: warning, node: needed }
            exp_annotations:
              summary: 'needed is slower than its peers. "curlew diagnose" names the stage and the cause.'
