# Run by check-alerts.
rule_files: [prometheus-alerts.yml]
tests:
  - name: Half a minute with no leader and stale prices is seen
    interval: 5s
    input_series:
      - {series: 'shortfall_leader{job="shortfall",instance="a1",shard="1"}', values: '1x13 0x6 1x30'}
      - {series: 'shortfall_feed_age_seconds{job="shortfall",instance="a1",feed="main"}', values: '0.02x13 5x6 0.02x30'}
      - {series: 'shortfall_instruments{job="shortfall",instance="a1",shard="1"}', values: '9x60'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ShortfallShardHasNoLeader",alertstate="firing"})
        eval_time: 90s
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="ShortfallPricesStale",alertstate="firing"})
        eval_time: 90s
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="ShortfallShardHasNoLeader",alertstate="firing"})
        eval_time: 3m
        exp_samples: []
  - name: A healthy cluster hides nothing of another
    interval: 5s
    input_series:
      - {series: 'shortfall_leader{job="shortfall",instance="a1",shard="1"}', values: '1x12 0x120'}
      - {series: 'shortfall_leader{job="shortfall-test",instance="a1",shard="1"}', values: '1x132'}
      - {series: 'up{job="shortfall",instance="a1"}', values: '1x12 0x120'}
      - {series: 'up{job="shortfall-test",instance="a1"}', values: '1x132'}
      - {series: 'shortfall_fix_logged_on{job="shortfall",instance="a1",sender="V"}', values: '0x132'}
      - {series: 'shortfall_fix_logged_on{job="shortfall-test",instance="a1",sender="V"}', values: '1x132'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ShortfallShardHasNoLeader",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="ShortfallNoNodeAnswers",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="ShortfallFixSessionLoggedOff",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 1}]
  - name: A dropped session alerts until it is logged on somewhere, and not again at its Logout
    interval: 1m
    input_series:
      - {series: 'shortfall_fix_state{job="shortfall",instance="a1",sender="V",state="dropped"}', values: '0x5 1x200'}
      - {series: 'shortfall_fix_logged_on{job="shortfall",instance="a1",sender="V"}', values: '1x5 0x200'}
      - {series: 'shortfall_fix_logged_on{job="shortfall",instance="b1",sender="V"}', values: '0x150 1x20 0x40'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ShortfallFixSessionDropped",alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="ShortfallFixSessionDropped",alertstate="firing"})
        eval_time: 140m
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="ShortfallFixSessionDropped",alertstate="firing"})
        eval_time: 160m
        exp_samples: []
      - expr: count(ALERTS{alertname="ShortfallFixSessionDropped",alertstate="firing"})
        eval_time: 190m
        exp_samples: []
  - name: A certificate that is about to expire, and a stuck archive
    interval: 5s
    input_series:
      - {series: 'shortfall_certificate_expiry_timestamp_seconds{job="shortfall",instance="a1"}', values: '7000000x12'}
      - {series: 'shortfall_certificate_expiry_timestamp_seconds{job="shortfall",instance="b1"}', values: '8000000x12'}
      - {series: 'shortfall_longest_archive_task_seconds{job="shortfall",instance="a1"}', values: '0+5x20'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ShortfallCertificateExpiring",alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="ShortfallArchiveStuck",alertstate="firing"})
        eval_time: 30s
        exp_samples: []
      - expr: count(ALERTS{alertname="ShortfallArchiveStuck",alertstate="firing"})
        eval_time: 90s
        exp_samples: [{labels: '{}', value: 1}]
  - name: An incomplete account alerts, although its doubt is of a kind that is routine with no holder
    interval: 5s
    input_series:
      - {series: 'shortfall_open_doubts{job="shortfall",instance="a1",shard="1"}', values: '0x40'}
      - {series: 'shortfall_accounts_in_doubt{job="shortfall",instance="a1",shard="1"}', values: '1x20 0x20'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ShortfallDoubtsOpen",alertstate="firing"})
        eval_time: 90s
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count(ALERTS{alertname="ShortfallDoubtsOpen",alertstate="firing"})
        eval_time: 3m
        exp_samples: []
  - name: A token alerts from two weeks before it expires, and a cluster with no such token is quiet
    interval: 5s
    input_series:
      - {series: 'shortfall_token_expiry_seconds{instance="never"}', values: '0x10'}
      - {series: 'shortfall_token_expiry_seconds{instance="in-13-days"}', values: '1123200x10'}
      - {series: 'shortfall_token_expiry_seconds{instance="in-15-days"}', values: '1296000x10'}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="ShortfallTokenExpiring",alertstate="firing"})
        eval_time: 30s
        exp_samples: [{labels: '{instance="in-13-days"}', value: 1}]
  - name: A dead witness alerts once, and its restart does not
    interval: 10s
    input_series:
      - {series: 'shortfall_leader{job="shortfall",instance="a1",shard="1"}', values: '1x40'}
      - {series: 'shortfall_leader{job="shortfall",instance="b1",shard="1"}', values: '0x40'}
      - {series: 'shortfall_witnesses_not_voting{job="shortfall",instance="a1",shard="1"}', values: '0x5 1x2 0x5 1x25'}
      - {series: 'shortfall_witnesses_not_voting{job="shortfall",instance="b1",shard="1"}', values: '0x5 1x2 0x5 1x25'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ShortfallWitnessNotVoting",alertstate="firing"})
        eval_time: 80s
        exp_samples: []
      - expr: count(ALERTS{alertname="ShortfallWitnessNotVoting",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{}', value: 1}]
