# Alerts for one Gimbal cluster. docs/runbooks.md has a section for each.
# Scrape every controller, gateway, edge and S3 server. Only the leading controller exports the cluster's state,
# so max() keeps an alert continuous when the leader changes. GimbalNoLeader covers the time without one.
groups:
  - name: gimbal-data
    rules:
      - alert: GimbalUnavailable
        expr: max by (state) (gimbal_controller_health{state=~"reads_unavailable|writes_unavailable"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster's health is {{ $labels.state }}.
          runbook: docs/runbooks.md#gimbalunavailable
      - alert: GimbalDegraded
        expr: max(gimbal_controller_health{state="degraded"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The cluster has run with less margin for 30 minutes.
          runbook: docs/runbooks.md#gimbaldegraded
      - alert: GimbalBlobsLost
        expr: max(gimbal_controller_lost_blobs) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Nodes cannot rebuild some blobs.
          runbook: docs/runbooks.md#gimbalblobslost
      - alert: GimbalFaultToleranceExhausted
        expr: min(gimbal_controller_spare_shards) <= 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A partition cannot lose another shard.
          runbook: docs/runbooks.md#gimbalfaulttoleranceexhausted
      - alert: GimbalNodeDown
        expr: max(gimbal_controller_nodes{state="down"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Nodes down: {{ $value }}."
          runbook: docs/runbooks.md#gimbalnodedown
      - alert: GimbalNodeNotServing
        expr: max by (flag) (gimbal_controller_flagged_nodes{flag=~"unreachable|lagging|store_closed|unsynced"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes that send heartbeats but are {{ $labels.flag }}: {{ $value }}."
          runbook: docs/runbooks.md#gimbalnodenotserving
      - alert: GimbalNodeQuarantined
        expr: max(gimbal_controller_flagged_nodes{flag="quarantined"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Nodes that served wrong data: {{ $value }}."
          runbook: docs/runbooks.md#gimbalnodequarantined
      - alert: GimbalDiskFilling
        expr: max(gimbal_controller_max_disk_usage_ratio) > 0.85
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A node's disk is {{ $value | humanizePercentage }} full.
          runbook: docs/runbooks.md#gimbaldiskfilling
      - alert: GimbalNodeReadOnly
        expr: max(gimbal_controller_flagged_nodes{flag="read_only"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes that refuse writes: {{ $value }}."
          runbook: docs/runbooks.md#gimbalnodereadonly
      - alert: GimbalFilesSetAside
        expr: max(gimbal_controller_flagged_nodes{flag="lost_found"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Nodes with files in lost+found: {{ $value }}."
          runbook: docs/runbooks.md#gimbalfilessetaside

  - name: gimbal-control
    rules:
      - alert: GimbalNoLeader
        expr: absent(gimbal_controller_health)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No controller leads, so the cluster's health is unknown.
          runbook: docs/runbooks.md#gimbalnoleader
      - alert: GimbalControllerDown
        expr: sum(max by (state) (gimbal_controller_controllers{state=~"down|outside_quorum"})) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Controllers that are down or outside the quorum: {{ $value }}."
          runbook: docs/runbooks.md#gimbalcontrollerdown
      - alert: GimbalEpochsStalled
        expr: max(gimbal_controller_is_stalled) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Too few nodes answer the controller, so no epoch can start.
          runbook: docs/runbooks.md#gimbalepochsstalled
      - alert: GimbalHandoverOverdue
        expr: max(gimbal_controller_is_handover_overdue) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A handover has outlasted its deadline.
          runbook: docs/runbooks.md#gimbalhandoveroverdue
      - alert: GimbalRotationLimited
        expr: max(gimbal_controller_is_rotation_short + gimbal_controller_is_schedule_paused + gimbal_controller_vacancies) > 0
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: Rotations are paused or too small, or a failed node has no replacement.
          runbook: docs/runbooks.md#gimbalrotationlimited
      - alert: GimbalDomainOverloaded
        expr: max(gimbal_controller_has_overloaded_domain) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The outage of one host or zone would stop writes.
          runbook: docs/runbooks.md#gimbaldomainoverloaded
      - alert: GimbalCertificateExpiring
        expr: gimbal_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The internal certificate of {{ $labels.instance }} expires within 30 days.
          runbook: docs/runbooks.md#gimbalcertificateexpiring

  - name: gimbal-reads
    rules:
      - alert: GimbalHTTPSCertificateExpiring
        expr: gimbal_gateway_https_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The HTTPS certificate of {{ $labels.instance }} expires within 14 days.
          runbook: docs/runbooks.md#gimbalhttpscertificateexpiring
      - alert: GimbalGatewayDown
        expr: max(gimbal_controller_gateways{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateways down: {{ $value }}."
          runbook: docs/runbooks.md#gimbalgatewaydown
      - alert: GimbalEdgeNotServing
        expr: max(gimbal_controller_edges{state="down"}) > 0 or count(gimbal_edge_ready == 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Edges that are down or reach no gateway: {{ $value }}."
          runbook: docs/runbooks.md#gimbaledgenotserving
      - alert: GimbalNoEdgeServing
        expr: >
          max(gimbal_controller_edges{state="down"}) > 0 and max(gimbal_controller_edges{state="up"}) == 0
          or max(gimbal_edge_ready) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Every edge is down or reaches no gateway.
          runbook: docs/runbooks.md#gimbalnoedgeserving
      - alert: GimbalRevocationFeedStale
        expr: count(gimbal_revocation_feed_age_seconds > 25)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateways and edges whose list of deletions is outdated: {{ $value }}."
          runbook: docs/runbooks.md#gimbalrevocationfeedstale
      - alert: GimbalDiskCacheFailing
        expr: rate(gimbal_disk_cache_errors_total[5m]) > 0.1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk cache of {{ $labels.instance }} keeps failing, with the cause {{ $labels.cause }}."
          runbook: docs/runbooks.md#gimbaldiskcachefailing
      - alert: GimbalRequestsRefused
        expr: >
          sum by (code) (rate(gimbal_gateway_refusals_total[5m]))
          / scalar(sum(rate(gimbal_gateway_requests_total[5m]))) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests get 503 {{ $labels.code }}."
          runbook: docs/runbooks.md#gimbalrequestsrefused
      - alert: GimbalStreamsReset
        expr: sum(increase(gimbal_gateway_stream_errors_total[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: Gateways cut downloads short.
          runbook: docs/runbooks.md#gimbalstreamsreset
      - record: gimbal:read_latency_seconds:p99
        expr: histogram_quantile(0.99, sum by (le) (rate(gimbal_gateway_latency_seconds_bucket{operation="read"}[5m])))
      - alert: GimbalReadsSlow
        expr: >
          gimbal:read_latency_seconds:p99 > 3 * quantile_over_time(0.5, (gimbal:read_latency_seconds:p99 > 0)[1d:5m])
          and gimbal:read_latency_seconds:p99 > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of reads is over three times its usual value.
          runbook: docs/runbooks.md#gimbalreadsslow
      - alert: GimbalS3BackupFailing
        expr: gimbal_s3_is_backup_failing == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot back its catalog up into the cluster."
          runbook: docs/runbooks.md#gimbals3backupfailing
      - alert: GimbalS3Down
        expr: up == 0 and on (job, instance) last_over_time(gimbal_s3_outbox_entries[7d])
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The S3 server {{ $labels.instance }} does not answer."
          runbook: docs/runbooks.md#gimbals3down
