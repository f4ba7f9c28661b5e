# For the job "perdure", with one site in it. docs/monitoring.md says what to do about each.
groups:
  - name: perdure
    rules:
      - alert: PerdureNotMonitored
        expr: absent(perdure_healthy{job="perdure"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No coordinator answers Prometheus, so nothing is known of the site's health.

      # These two are the problems that `perdure status` lists.
      - alert: PerdureUrgentProblem
        expr: max by (problem, part) (perdure_urgent_problem)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.problem }} at {{ or $labels.part \"the site\" }}. See `perdure status`."

      - alert: PerdureMinorProblem
        expr: max by (problem, part) (perdure_minor_problem)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.problem }} at {{ or $labels.part \"the site\" }}. See `perdure status`."

      # How long a job may wait or take depends on the work, so set these two limits to suit it. Each
      # server names its queues with the oldest jobs, however many it has.
      - alert: PerdureQueueBacklog
        expr: perdure_queue_oldest_waiting_seconds > 900
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A job has waited over 15 min in {{ $labels.queue }} at {{ $labels.instance }}."

      - alert: PerdureJobOverdue
        expr: perdure_queue_oldest_taken_seconds > 3600
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A job of {{ $labels.queue }} at {{ $labels.instance }} has been taken for over an hour."

      # These two need the history that only Prometheus has.
      - alert: PerdureCallsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(perdure_call_seconds_bucket[5m]))) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: One call in a hundred takes over a second.

      - alert: PerdureServerRestarting
        expr: changes(perdure_server_incarnation[15m]) >= 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."
