groups:
  - name: tallymark
    rules:
      - alert: TallymarkDepotBehind
        expr: min by (depot) (tallymark_depot_behind_seconds) > 60
        for: 1m
        labels:
          severity: page
        annotations:
          summary: "{{ $labels.depot }} is {{ $value | humanizeDuration }} behind, and holds back every fleet-wide answer."
          runbook: docs/runbook.md#a-silent-depot
      - alert: TallymarkSiteInTrouble
        expr: max by (depot) (tallymark_depot_trouble{cause!="full_line"}) == 1
        for: 1m
        labels:
          severity: page
        annotations:
          summary: "{{ $labels.depot }} needs an operator. `tallymark status` says why."
          runbook: docs/runbook.md#a-site-in-trouble
      - alert: TallymarkDepotUnserved
        expr: (max by (depot) (tallymark_owner) == 0 or max by (depot) (up{job="tallymark", role="depot"}) == 0) unless on (depot) tallymark_depot_excused
        for: 1m
        labels:
          severity: page
        annotations:
          summary: "No member leads {{ $labels.depot }}, so it takes no scans."
          runbook: docs/runbook.md#a-silent-depot
      - alert: TallymarkShardDown
        expr: max by (shard) (tallymark_twin_current) == 0
        for: 5m
        labels:
          severity: page
        annotations:
          summary: "No twin of shard {{ $labels.shard }} is current."
          runbook: docs/runbook.md#a-lost-disk
      - alert: TallymarkAnswersStalled
        expr: (time() - max(tallymark_program_progress_seconds < Inf) - max(tallymark_close_allowance_seconds)) > 60
        for: 2m
        labels:
          severity: page
        annotations:
          summary: "No program has progress from the last minute."
          runbook: docs/runbook.md#a-silent-depot
      - alert: TallymarkNodeDown
        expr: up{job="tallymark"} == 0 unless on (depot) tallymark_depot_excused
        for: 2m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.node }} does not answer."
          runbook: docs/runbook.md#a-silent-depot
      - alert: TallymarkNodeNotServing
        expr: tallymark_serving == 0
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.node }} cannot serve. Its /v1/health says why."
          runbook: docs/runbook.md#a-lost-disk
      - alert: TallymarkNodeRestarting
        expr: changes(process_start_time_seconds{job="tallymark"}[15m]) > 3
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.node }} keeps starting again."
          runbook: docs/runbook.md#a-node-that-keeps-stopping
      - alert: TallymarkTwinLost
        expr: max by (shard, twin) (tallymark_twin_current) == 0
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: "Shard {{ $labels.shard }} runs without its twin on {{ $labels.twin }}."
          runbook: docs/runbook.md#a-lost-disk
      - alert: TallymarkDiskFilling
        expr: tallymark_disk_free_bytes < 0.25 * tallymark_disk_bytes or predict_linear(tallymark_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels:
          severity: ticket
        annotations:
          summary: "The disk of {{ $labels.node }} is nearly full, or will be within a day."
          runbook: docs/runbook.md#sizing
      - alert: TallymarkSlowAcks
        expr: histogram_quantile(0.99, sum by (depot, le) (rate(tallymark_ack_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "Acknowledgements at {{ $labels.depot }} take {{ $value | humanizeDuration }} at p99."
          runbook: docs/runbook.md#sizing
      - alert: TallymarkLateFacts
        expr: sum by (depot) (increase(tallymark_facts_total{outcome=~"late_.*"}[10m])) > 0
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.depot }} was sent facts whose time it had closed."
          runbook: docs/runbook.md#late-facts
      - alert: TallymarkProgramSuspended
        expr: max by (program) (tallymark_program_suspended) == 1
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.program }} is suspended, and gives no answers."
          runbook: docs/runbook.md#a-hot-program
      - alert: TallymarkProgramNearQuota
        expr: max by (program) (tallymark_program_quota_ratio) > 0.5
        for: 1m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.program }} has used {{ $value | humanizePercentage }} of a quota."
          runbook: docs/runbook.md#a-hot-program
