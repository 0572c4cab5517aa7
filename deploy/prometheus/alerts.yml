# Prometheus alert rules. See docs/operations/monitoring.md.
groups:
  - name: curlew
    rules:
      - alert: CurlewNodeDown
        expr: up{job="curlew"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} does not answer scrapes.'
      - alert: CurlewNodeNotReady
        # A failed scrape of a node in a crash loop must not restart the wait.
        expr: last_over_time(curlew_ready[5m]) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.instance }} is not ready. Its /ready has the reason.'
      - alert: CurlewLedgerStalled
        expr: changes(curlew_ledger_height[2m]) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} gets no blocks. It is cut off, or the ledger has no quorum.'
      - alert: CurlewSegmentsBehind
        expr: curlew_ledger_height - curlew_segment_height > 4096
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: 'The ledger certifies no segments, so it prunes no blocks. The log of {{ $labels.instance }} or another ledger node has the cause.'
      - alert: CurlewProtocolMismatch
        expr: increase(curlew_transport_protocol_mismatches_total[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'A peer of {{ $labels.instance }} has another protocol version or genesis. The log names it.'
      - alert: CurlewReleasesDiverge
        expr: curlew_consensus_diverging_peers > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: 'Ledger nodes have another result than {{ $labels.instance }}. `curlew protocol status` names those to roll back.'
      - alert: CurlewSendQueueOverflow
        expr: increase(curlew_transport_queue_overflows_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'A peer of {{ $labels.instance }}, or its link, is too slow.'
      - alert: CurlewVerdictLatencyHigh
        expr: histogram_quantile(0.99, rate(curlew_verdict_latency_seconds_bucket[5m])) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'More than 1% of the verdicts at {{ $labels.instance }} take over 2 s.'
      - alert: CurlewStageSlow
        expr: histogram_quantile(0.9, rate(curlew_stage_duration_seconds_bucket{stage!="audit"}[5m])) > 0.75
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'At {{ $labels.instance }}, payments wait in the stage {{ $labels.stage }}. "curlew diagnose" names the cause.'
      - alert: CurlewNodeSlow
        expr: max by (node) (curlew_excluded_node) > 0 or avg by (node) (avg_over_time(curlew_slow_node[5m])) > 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.node }} is slower than its peers. "curlew diagnose" names the stage and the cause.'
      - alert: CurlewPaymentsStalled
        expr: curlew_pending_payments > 0 and increase(curlew_verdicts_total[2m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} has pending payments and gets no verdicts.'
      - alert: CurlewRefusalRateHigh
        expr: rate(curlew_refused_transactions_total[5m]) > 0.01 * rate(curlew_accepted_transactions_total[5m])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'The ledger refuses more than 1% of the attempts of {{ $labels.instance }}.'
      - alert: CurlewAuditorsSuspended
        expr: curlew_suspended_auditors > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'Auditors are down or slow. "curlew auditor list" names them.'
      - alert: CurlewFewLiveHolders
        expr: sum without (live_holders) (curlew_stored_transactions{live_holders=~"4|5"}) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'Payments have only 4 or 5 live holders. Start or replace the missing auditors.'
      - alert: CurlewLiveHoldersBelowThreshold
        expr: sum without (live_holders) (curlew_stored_transactions{live_holders=~"[0-3]"}) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: 'Payments have fewer than 4 live holders, and cannot be audited until auditors return.'
      - alert: CurlewResharingStalled
        expr: curlew_resharing_campaigns > 0 and changes(curlew_resharing_pending_positions[10m]) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: 'A resharing campaign makes no progress. "curlew status" shows it.'
      - alert: CurlewTransactionsStranded
        expr: curlew_resharing_stranded_transactions > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'Resharing found transactions with fewer than 4 holders. Check "curlew holders".'
      - alert: CurlewCheckpointLagHigh
        expr: curlew_checkpoint_lag_seconds > curlew_checkpoint_interval_seconds + 45
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: 'Checkpoints are late, so breaches of daily limits show late. "curlew status" has the cause.'
      - alert: CurlewDailyExposureStale
        expr: curlew_stale_exposure_groups > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: 'At {{ $labels.instance }}, daily_exposure is stale, so a breach may not show. "curlew status" has the cause.'
      - alert: CurlewClockStepUnconfirmed
        expr: curlew_unconfirmed_clock_step > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: 'The attested time has stepped by over a day, and cuts off no date. Correct the clocks, or run "curlew day confirm".'
      - alert: CurlewWriteOffNeeded
        expr: curlew_lost_transactions > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: 'Transactions have lost their holders. No day closes until "curlew write-off".'
      - alert: CurlewMemberAbandonsDraws
        expr: delta(curlew_abandoned_draws_total[5m]) > 10
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.member }} keeps discarding committees. Its gateway is failing, or it is choosing its auditors.'
      - alert: CurlewInvalidDeals
        expr: curlew_invalid_deals_total unless curlew_invalid_deals_total == curlew_invalid_deals_total offset 15m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.node }} sent invalid shares to {{ $labels.instance }}.'
      - alert: CurlewInvalidAnswers
        expr: curlew_invalid_answers_total unless curlew_invalid_answers_total == curlew_invalid_answers_total offset 15m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.node }} sent invalid answers to {{ $labels.instance }}.'
      - alert: CurlewLedgerNodeFaulty
        expr: increase(curlew_consensus_equivocations_total[15m]) + increase(curlew_consensus_invalid_shares_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: '{{ $labels.instance }} received conflicting votes or invalid signature shares.'
      - alert: CurlewLeaderMissesViews
        expr: increase(curlew_consensus_nullified_views_total[5m]) > 5
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: 'A ledger node misses its turns as leader.'
