# Prometheus alert rules. Scrape every server of one election in a job named "ruvera".
groups:
  - name: ruvera
    rules:
      - alert: RuveraServerDown
        expr: up{job="ruvera"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: RuveraServerNotLive
        expr: max(ruvera_servers) - max(ruvera_live_servers) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Servers that the leader does not hear from: {{ $value }}."
      - alert: RuveraNoMargin
        expr: max(ruvera_condition{code="no_margin"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Only a quorum of servers is live, so one more failure stops voting.
      - alert: RuveraNoMajority
        expr: absent(ruvera_has_quorum == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No server reports a quorum, so no ballot can be saved.
      - alert: RuveraRollback
        expr: max(ruvera_condition{code="rollback"})
        labels: { severity: critical }
        annotations:
          summary: The servers have lost committed entries, and wait for `ruvera recover`.
      - alert: RuveraBlocked
        expr: count by (code) (ruvera_condition{code=~"key_generation|awaiting_officer|closing|decryption"})
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.code }} does not finish; run `ruvera status`."
      - alert: RuveraCertificateExpired
        expr: ruvera_certificate_expiry_timestamp_seconds <= time()
        labels: { severity: critical }
        annotations:
          summary: "Browsers reject {{ $labels.instance }}; renew its certificate and send SIGHUP."
      - alert: RuveraCertificateRejected
        expr: max(ruvera_condition{code=~"certificate_(not_yet_valid|missing|untrusted|wrong_name)"})
        labels: { severity: critical }
        annotations:
          summary: Browsers reject a server's certificate; run `ruvera status`.
      - alert: RuveraWarning
        expr: >
          count by (code)
          (ruvera_condition{code=~"certificate_expiring|lagging_servers|evidence_missing|deposits_missing|late_trustees"})
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.code }}; run `ruvera status`."
      - alert: RuveraDepositsUncounted
        expr: count by (code) (ruvera_condition{code=~"too_few_trustees|too_few_deposits"})
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.code }}; run `ruvera status`, and tell the officer."
      - alert: RuveraEvidenceBacklog
        expr: max(ruvera_evidence_backlog_seconds) > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Evidence has lacked a fragment for {{ $value | humanizeDuration }}; replace no disk, and run `ruvera status`."
      - alert: RuveraOverloaded
        expr: ruvera_overloaded == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Voters are queued at {{ $labels.instance }}."
