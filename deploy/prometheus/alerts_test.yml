# Run with: promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster raises nothing, also across a change of leader
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_is_leader{instance="c0"}', values: 1x10 0x20}
      - {series: 'gimbal_controller_is_leader{instance="c1"}', values: 0x11 1x19}
      - {series: gimbal_controller_spare_shards, values: 21x30}
      - {series: 'gimbal_controller_nodes{state="down"}', values: 0x10 1x5 0x15}
      - {series: gimbal_gateway_requests_total, values: 0+1000x30}
      - {series: 'gimbal_gateway_refusals_total{code="overloaded"}', values: 0+1x30}
      - {series: gimbal_certificate_expiry_timestamp_seconds, values: 31536000x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: every alert fires on its condition
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_is_leader{instance="c0"}', values: 0x1500}
      - {series: 'gimbal_controller_is_leader{instance="c1"}', values: 0x1400}
      - {series: gimbal_controller_lost_blobs, values: 1x1500}
      - {series: gimbal_controller_spare_shards, values: 0x1500}
      - {series: 'gimbal_controller_nodes{state="down"}', values: 6x1500}
      - {series: 'gimbal_controller_flagged_nodes{flag="quarantined"}', values: 1x1500}
      - {series: 'gimbal_controller_flagged_nodes{flag="read_only"}', values: 1x1500}
      - {series: gimbal_controller_max_disk_usage_ratio, values: 0.9x1500}
      - {series: gimbal_controller_is_stalled, values: 1x1500}
      - {series: gimbal_controller_is_handover_overdue, values: 1x1500}
      - {series: gimbal_certificate_expiry_timestamp_seconds, values: 864000x1500}
      - {series: gimbal_gateway_requests_total, values: 0+1000x1500}
      - {series: 'gimbal_gateway_refusals_total{code="overloaded"}', values: 0+50x1500}
      - {series: gimbal_gateway_stream_errors_total, values: 0+1x1500}
      - {series: 'gimbal_gateway_latency_seconds_bucket{operation="read",le="0.1"}', values: 0+100x1450 145000x49}
      - {series: 'gimbal_gateway_latency_seconds_bucket{operation="read",le="1"}', values: 0+100x1500}
      - {series: 'gimbal_gateway_latency_seconds_bucket{operation="read",le="+Inf"}', values: 0+100x1500}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 1490m
        exp_samples: [{labels: "{}", value: 14}]
