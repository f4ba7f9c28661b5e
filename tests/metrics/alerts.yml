# promtool test rules alerts.yml. Each alert is quiet at one time, and fires at a later one.
rule_files:
  - ../../examples/prometheus/alerts.yml

tests:
  - interval: 1m
    input_series:
      - {series: 'perdure_healthy{job="perdure", instance="coordinator-0"}', values: 1x9 stale}
    alert_rule_test:
      - {alertname: PerdureNotMonitored, eval_time: 9m}
      - alertname: PerdureNotMonitored
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page, job: perdure}
            exp_annotations:
              summary: "No coordinator answers Prometheus, so nothing is known of the site's health."
  - interval: 1m
    input_series:
      - series: 'perdure_urgent_problem{instance="coordinator-0", problem="server-down", part="docks-0"}'
        values: _ 1 stale _x6 1x20
      - series: 'perdure_urgent_problem{instance="coordinator-1", problem="server-down", part="docks-0"}'
        values: _x9 1x20
    alert_rule_test:
      - {alertname: PerdureUrgentProblem, eval_time: 1m}
      - {alertname: PerdureUrgentProblem, eval_time: 3m}
      - alertname: PerdureUrgentProblem
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page, problem: server-down, part: docks-0}
            exp_annotations: {summary: 'server-down at docks-0. See `perdure status`.'}
  - interval: 1m
    input_series:
      - {series: 'perdure_minor_problem{instance="coordinator-0", problem="replicas-away"}', values: 1x20}
    alert_rule_test:
      - {alertname: PerdureMinorProblem, eval_time: 4m}
      - alertname: PerdureMinorProblem
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket, problem: replicas-away}
            exp_annotations: {summary: 'replicas-away at the site. See `perdure status`.'}
  - interval: 1m
    input_series:
      - {series: 'perdure_call_seconds_bucket{le="1"}', values: 0+1000x9 9900+900x20}
      - {series: 'perdure_call_seconds_bucket{le="2"}', values: 0+1000x30}
      - {series: 'perdure_call_seconds_bucket{le="+Inf"}', values: 0+1000x30}
    alert_rule_test:
      - {alertname: PerdureCallsSlow, eval_time: 9m}
      - alertname: PerdureCallsSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: 'One call in a hundred takes over a second.'}
  - interval: 1m
    input_series:
      - {series: 'perdure_server_incarnation{instance="ledger-0"}', values: 1 2x8 3 4}
    alert_rule_test:
      - {alertname: PerdureServerRestarting, eval_time: 10m}
      - alertname: PerdureServerRestarting
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: ledger-0}
            exp_annotations: {summary: 'ledger-0 keeps restarting.'}
  - interval: 1m
    input_series:
      - {series: 'perdure_queue_oldest_waiting_seconds{instance="queue-0", queue="jobs"}', values: 0+60x70}
      - {series: 'perdure_queue_oldest_taken_seconds{instance="queue-0", queue="jobs"}', values: 0+60x70}
    alert_rule_test:
      - {alertname: PerdureQueueBacklog, eval_time: 15m}
      - alertname: PerdureQueueBacklog
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: queue-0, queue: jobs}
            exp_annotations: {summary: 'A job has waited over 15 min in jobs at queue-0.'}
      - {alertname: PerdureJobOverdue, eval_time: 60m}
      - alertname: PerdureJobOverdue
        eval_time: 63m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: queue-0, queue: jobs}
            exp_annotations: {summary: 'A job of jobs at queue-0 has been taken for over an hour.'}
