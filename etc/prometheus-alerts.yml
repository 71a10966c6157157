# Prometheus alerting rules for Wharf, explained in docs/monitoring.md. They assume one scrape job named "wharf".
groups:
  - name: wharf
    rules:
      - alert: WharfUnavailable
        expr: absent(wharf_ready == 1)
        for: 1m
        labels: {severity: page}
      - alert: WharfCoordinatorNotReady
        expr: up{job="wharf"} == 0 or wharf_ready == 0
        for: 5m
        labels: {severity: ticket}
      - alert: WharfWorkerUnreachable
        expr: min by (node) (wharf_node_up{role="worker"}) == 0
        for: 3m
        labels: {severity: ticket}
      # The series of a SQLSTATE begins with its first error, which increase() would miss.
      - alert: WharfUnknownOutcomeOrInternalError
        expr: >
          wharf_statement_errors_total{sqlstate=~"08007|XX.*"} > 0
          unless wharf_statement_errors_total == wharf_statement_errors_total offset 10m
        labels: {severity: ticket}
      - alert: WharfOverloaded
        expr: sum(rate(wharf_statement_errors_total{sqlstate=~"53.*"}[5m])) > 0.1
        for: 5m
        labels: {severity: page}
      - alert: WharfSlowQueries
        expr: histogram_quantile(0.99, sum by (le) (rate(wharf_statement_duration_seconds_bucket{command="select"}[5m]))) > 1
        for: 10m
        labels: {severity: page}
      - alert: WharfWritersBlocked
        expr: sum(wharf_statements_blocked) > 0
        for: 30m
        labels: {severity: ticket}
      - alert: WharfManyConflicts
        expr: sum(rate(wharf_conflicts_total[10m])) > 0.2 * max(rate(wharf_commits_total[10m]))
        for: 15m
        labels: {severity: ticket}
      - alert: WharfCompactionBehind
        expr: max by (schema, table) (wharf_table_due_files) > 100
        for: 30m
        labels: {severity: ticket}
      - alert: WharfPurgeOverdue
        expr: max(wharf_purges_overdue) > 0
        labels: {severity: ticket}
      - alert: WharfHeapNearlyFull
        expr: max by (node) (min_over_time(wharf_node_heap_after_gc_bytes[15m]) / wharf_node_heap_max_bytes) > 0.9
        for: 15m
        labels: {severity: ticket}
      - alert: WharfStoreErrors
        expr: max by (node, operation) (rate(wharf_node_store_errors_total[5m])) > 0.1
        for: 5m
        labels: {severity: ticket}
