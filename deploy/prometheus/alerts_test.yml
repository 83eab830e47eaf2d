# Run with: promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster raises nothing, also across a change of leader
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_health{instance="c0",state="healthy"}', values: 1x10 stale}
      - {series: 'gimbal_controller_health{instance="c1",state="healthy"}', values: _x12 1x19}
      - {series: 'gimbal_controller_health{instance="c1",state="degraded"}', values: _x12 1x5 0x14}
      - {series: 'gimbal_controller_health{instance="c1",state="reads_unavailable"}', values: _x12 0x19}
      - {series: gimbal_controller_spare_shards, values: 21x30}
      - {series: 'gimbal_controller_nodes{state="down"}', values: 0x10 1x5 0x15}
      - {series: gimbal_gateway_requests_total, values: 0+1000x30}
      - {series: 'gimbal_gateway_refusals_total{code="overloaded"}', values: 0+1x30}
      - {series: gimbal_certificate_expiry_timestamp_seconds, values: 31536000x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: every alert but GimbalNoLeader fires on its condition
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_health{state="degraded"}', values: 1x1500}
      - {series: 'gimbal_controller_health{state="writes_unavailable"}', values: 1x1500}
      - {series: 'gimbal_controller_controllers{state="outside_quorum"}', values: 1x1500}
      - {series: 'gimbal_controller_gateways{state="down"}', values: 1x1500}
      - {series: 'gimbal_controller_flagged_nodes{flag="unreachable"}', values: 1x1500}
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
        exp_samples: [{labels: "{}", value: 17}]

  - name: without a leader, that is the only alert
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="GimbalNoLeader"}', value: 1}]

  - name: a controller that stays down keeps its alert for days
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_health{state="healthy"}', values: 0x4400}
      - {series: 'gimbal_controller_controllers{state="down"}', values: 0x60 1x4340}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3d
        exp_samples: [{labels: '{alertname="GimbalControllerDown"}', value: 1}]

  - name: with every gateway down, and so no gateway metric, a critical alert fires
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_health{state="reads_unavailable"}', values: 1x10}
      - {series: 'gimbal_controller_gateways{state="down"}', values: 2x10}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="GimbalUnavailable",severity="critical"}', value: 1}
          - {labels: '{alertname="GimbalGatewayDown",severity="warning"}', value: 1}

  - name: an edge that reaches no gateway alerts
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_health{state="healthy"}', values: 1x10}
      - {series: 'gimbal_controller_edges{state="down"}', values: 0x10}
      - {series: 'gimbal_edge_ready{instance="e0"}', values: 0x10}
      - {series: 'gimbal_edge_ready{instance="e1"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="GimbalEdgeNotServing"}', value: 1}

  - name: edges are critical while all are down, or all reach no gateway
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_health{state="healthy"}', values: 1x11}
      - {series: 'gimbal_controller_edges{state="down"}', values: 2x3 1x7}
      - {series: 'gimbal_controller_edges{state="up"}', values: 0x3 1x7}
      - {series: gimbal_edge_ready, values: _x4 1x3 0x3}
    promql_expr_test:
      - expr: &critical count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 3m
        exp_samples: &noEdge [{labels: '{alertname="GimbalNoEdgeServing"}', value: 1}]
      - {expr: *critical, eval_time: 7m, exp_samples: []}
      - {expr: *critical, eval_time: 11m, exp_samples: *noEdge}

  - name: an outdated list of deletions alerts
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_health{state="healthy"}', values: 1x10}
      - {series: 'gimbal_revocation_feed_age_seconds{instance="e0"}', values: 0+60x10}
      - {series: 'gimbal_revocation_feed_age_seconds{instance="e1"}', values: 7x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="GimbalRevocationFeedStale"}', value: 1}

  - name: missing data, a full disk and disconnected clients alert with no node down
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_health{state="degraded"}', values: 1x10}
      - {series: 'gimbal_controller_nodes{state="down"}', values: 0x10}
      - {series: gimbal_controller_spare_shards, values: 0x10}
      - {series: 'gimbal_controller_flagged_nodes{flag="read_only"}', values: 1x10}
      - {series: 'gimbal_controller_flagged_nodes{flag="lost_found"}', values: 1x10}
      - {series: gimbal_gateway_stream_errors_total, values: 0+100x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="GimbalFaultToleranceExhausted"}', value: 1}
          - {labels: '{alertname="GimbalNodeReadOnly"}', value: 1}
          - {labels: '{alertname="GimbalFilesSetAside"}', value: 1}
          - {labels: '{alertname="GimbalStreamsReset"}', value: 1}

  - name: a zone that stays above f shards alerts
    interval: 1m
    input_series:
      - {series: gimbal_controller_has_overloaded_domain, values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname="GimbalDomainOverloaded"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="GimbalDomainOverloaded"}', value: 1}

  - name: a forgotten pause alerts
    interval: 1m
    input_series:
      - {series: gimbal_controller_is_schedule_paused, values: 1x200}
      - {series: gimbal_controller_is_rotation_short, values: 0x200}
      - {series: gimbal_controller_vacancies, values: 0x200}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname="GimbalRotationLimited"})
        eval_time: 190m
        exp_samples:
          - {labels: '{alertname="GimbalRotationLimited"}', value: 1}

  - name: only a lasting failure of S3's backup alerts
    interval: 1m
    input_series:
      - {series: 'gimbal_s3_is_backup_failing{instance="lasting"}', values: 1x40}
      - {series: 'gimbal_s3_is_backup_failing{instance="brief"}', values: 0x30 1x9}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="GimbalS3BackupFailing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{instance="lasting"}', value: 1}

  - name: an expiring HTTPS certificate and a stopped S3 server fire, and another stopped target does not
    interval: 1m
    input_series:
      - {series: 'gimbal_controller_health{state="healthy"}', values: 1x20}
      - {series: gimbal_gateway_https_certificate_expiry_timestamp_seconds, values: 864000x20}
      - {series: 'gimbal_s3_outbox_entries{job="gimbal",instance="s3"}', values: 0x4 stale}
      - {series: 'up{job="gimbal",instance="s3"}', values: 1x4 0x15}
      - {series: 'up{job="other",instance="other"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="GimbalHTTPSCertificateExpiring"}', value: 1}
          - {labels: '{alertname="GimbalS3Down"}', value: 1}
