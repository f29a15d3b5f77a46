# docs/reference/runbook.md has an entry for each alert.
groups:
  - name: fedvar
    rules:
      - alert: FedvarCoordinatorDown
        expr: up{job="fedvar-coordinators"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Coordinator {{ $labels.instance }} cannot be scraped."}
      - alert: FedvarCoordinatorNotReady
        expr: fedvar_ledger_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Coordinator {{ $labels.instance }} is catching up or reaches no quorum."}
      - alert: FedvarNoQuorum
        expr: absent(fedvar_ledger_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No coordinator is ready."}
      - alert: FedvarWorkerDown
        expr: fedvar_worker_up == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Worker {{ $labels.worker }} does not answer."}
      - alert: FedvarSiteFailing
        expr: >-
          min by (site) (fedvar_site_healthy) == 0
          unless on (site) fedvar_site_paused == 1 unless on (site) fedvar_site_stale == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A reader cannot read site {{ $labels.site }}."}
      - alert: FedvarSiteStale
        expr: max by (site) (fedvar_site_stale) == 1 unless on (site) fedvar_site_paused == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.site }} is down, and answers come from its stale data."}
      - alert: FedvarSiteSlow
        expr: max by (site) (fedvar_site_slow) == 1 unless on (site) fedvar_site_paused == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.site }} takes far longer than usual to respond."}
      - alert: FedvarIncompleteAnswers
        expr: >-
          sum by (site) (rate(fedvar_query_incomplete_sites_total[5m]))
          > 0.01 * scalar(sum(rate(fedvar_query_duration_seconds_count[5m])))
          unless on (site) fedvar_site_paused == 1
        for: 6m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of the answers lack site {{ $labels.site }}."}
      - alert: FedvarSlowQueries
        expr: >-
          histogram_quantile(0.99,
          sum by (le) (rate(fedvar_query_duration_seconds_bucket{class="interactive"}[5m]))) > 1
        for: 6m
        labels: {severity: warning}
        annotations: {summary: "The p99 of interactive queries is over 1 s."}
      - alert: FedvarBusy
        expr: >-
          sum(rate(fedvar_http_responses_total{status="429"}[5m]))
          > 0.05 * sum(rate(fedvar_http_responses_total[5m]))
        for: 6m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of the requests get a busy response."}
      - alert: FedvarDailyBytesNearLimit
        expr: max by (site) (fedvar_site_daily_used_bytes / fedvar_site_daily_limit_bytes) > 0.8
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.site }} has used over 80% of its bytes for today."}
      - alert: FedvarQuotaNearlyFull
        expr: fedvar_ledger_retained_query_bytes > 0.8 * fedvar_results_quota_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Stored queries use over 80% of the quota at {{ $labels.instance }}."}
      - alert: FedvarSegmentsLackCopies
        expr: max(fedvar_results_under_replicated_segments) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Stored queries or audit records have too few copies."}
      - alert: FedvarCertificateExpiring
        expr: fedvar_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ or $labels.worker $labels.instance }} expires within 30 days."
      - alert: FedvarReloadFailed
        expr: fedvar_reload_successful == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ or $labels.worker $labels.instance }} cannot read the files of {{ $labels.option }}."}
      - alert: FedvarTokenExpiring
        expr: max by (user, role) (fedvar_token_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The last {{ $labels.role }} token of {{ $labels.user }} expires within 14 days."}
      - alert: FedvarClockSkew
        expr: abs(fedvar_process_time_seconds - timestamp(fedvar_process_time_seconds)) > 5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ or $labels.worker $labels.instance }} is over 5 s off."}
