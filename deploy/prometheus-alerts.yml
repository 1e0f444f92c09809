# Alert rules for clusters that are each scraped as a job of their own, whose name starts with "shortfall". See docs/operations.md for the scrape configuration.
groups:
  - name: shortfall
    # Prometheus's own default is a minute, in which a shard can be down and back unseen.
    interval: 5s
    rules:
      - alert: ShortfallNodeDown
        expr: up{job=~"shortfall.*"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or catching up. Its shard can't lose another site."
      - alert: ShortfallShardHasNoLeader
        expr: max by (job, shard) (max_over_time(shortfall_leader[1d])) unless max by (job, shard) (shortfall_leader) == 1
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader and saves no fills. `shortfall status` says why."
      - alert: ShortfallNoNodeAnswers
        expr: max by (job) (up{job=~"shortfall.*"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No node answers a scrape: all are down or catching up, or the scraper's token is revoked."
      - alert: ShortfallNodeNotServing
        expr: shortfall_serving == 0 or shortfall_verified == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is behind, cut off, or waiting for its peers to verify its disk."
      - alert: ShortfallLeaderChangesOften
        expr: increase(shortfall_leader_changes_total[10m]) > 4
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing leader. Look for a bad link, disk or host."
      - alert: ShortfallPeerSilent
        expr: shortfall_peer_silent_seconds > 5 and on (job, instance) shortfall_leader == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The leader {{ $labels.instance }} does not hear {{ $labels.peer }}."
      - alert: ShortfallWitnessNotVoting
        expr: shortfall_witnesses_not_voting > 0 and on (job, instance) shortfall_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A witness of shard {{ $labels.shard }} is down, behind or full. `shortfall status` names it. With two out, a site's failure can stop the shard."
      - alert: ShortfallLinkDown
        expr: shortfall_detoured == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches a peer only by way of the third site, which its shard now can't lose."
      - alert: ShortfallFollowerSlow
        expr: rate(shortfall_back_pressure_seconds_total[1m]) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't keep up with its leader, so its answers may turn stale. Look at its processors and its link."
      - alert: ShortfallPricesStale
        expr: shortfall_feed_age_seconds > 0.25 and on (job, instance) shortfall_instruments > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Answers that depend on feed {{ $labels.feed }} are stale at {{ $labels.instance }}."
      - alert: ShortfallFeedDownAtOneSite
        expr: shortfall_feed_local_age_seconds > 0.25 and shortfall_feed_age_seconds <= 0.25
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Feed {{ $labels.feed }} is dead or late at {{ $labels.instance }}. Another site covers for it."
      - alert: ShortfallFeedMessagesRefused
        expr: increase(shortfall_feed_refused_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Feed {{ $labels.feed }} sends future times or negative prices, or the nodes' clocks are slow."
      - alert: ShortfallRefusingInputs
        expr: max by (job, shard) (shortfall_refusing_inputs) == 1
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} saves no fills, as a heap or its disks are nearly full. `shortfall status` says which."
      - alert: ShortfallHeapNearlyFull
        # The most room in an hour is what there is just after a collection.
        expr: max_over_time(shortfall_heap_room_bytes[1h]) < 0.15 * shortfall_heap_limit_bytes
        labels: {severity: warning}
        annotations:
          summary: "The heap of {{ $labels.instance }} has room for under 15% more. A shard refuses inputs once fewer than two of its nodes have any."
      - alert: ShortfallDiskNearlyFull
        expr: shortfall_disk_room_bytes < 2^30 or predict_linear(shortfall_disk_room_bytes[1h], 4 * 3600) < 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full. It drops history first, and then counts as failed."
      - alert: ShortfallHistoryShort
        expr: shortfall_history_seconds < 86400 and shortfall_history_whole == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't answer for this time yesterday. Unless it is new, give it more disk or `history_mib`."
      - alert: ShortfallFillIndexHasGaps
        expr: shortfall_unindexed_fills > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks originals that no peer has supplied, so some repeats can't be compared."
      - alert: ShortfallArchiveStuck
        expr: shortfall_longest_archive_task_seconds > 60 or increase(shortfall_archive_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} fails or does not answer. History stays on the node's disk until that is full."
      - alert: ShortfallCertificateExpiring
        expr: shortfall_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificates of {{ $labels.instance }} expire within 90 days. Run `shortfall renew-certificates`."
      - alert: ShortfallTokenExpiring
        expr: (shortfall_token_expiry_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "An API token expires within 14 days, or has expired. `shortfall token list` says which: replace it, and revoke it."
      - alert: ShortfallUnscopedTokens
        expr: shortfall_unscoped_tokens > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} API tokens may write under any source or feed, and will stop working. `shortfall token list` says which, and when."
      - alert: ShortfallLacksTextIdentities
        expr: shortfall_missing_report_segments > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks files of text identities that no peer has supplied. Copy them in from a backup or the archive."
      - alert: ShortfallClockWrong
        expr: abs(shortfall_clock_error_seconds) > 0.01
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its peers'."
      - alert: ShortfallDoubtsOpen
        expr: max by (job, shard) (shortfall_open_doubts > 0 or shortfall_accounts_in_doubt > 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has doubts that make answers incomplete. `shortfall doubts` lists them."
      - alert: ShortfallHeldInstrumentUnpriced
        expr: shortfall_unpriced_instrument_held == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "At {{ $labels.instance }} a held instrument has never been priced by its feed. `shortfall doubts` names it."
      - alert: ShortfallInputsInSuspense
        expr: max by (job, shard) (shortfall_suspended_inputs) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has inputs that name undefined accounts or instruments."
      - alert: ShortfallFixSessionStuck
        expr: shortfall_fix_state{state=~"stuck|failed"} == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Fills from {{ $labels.sender }} are not being booked. /readyz/fix at {{ $labels.instance }} says why."
      - alert: ShortfallFixSessionDropped
        # A node that the session left for another stays "dropped", so only a recent drop starts this alert. It then keeps itself going.
        expr: >
          shortfall_fix_state{state="dropped"} == 1
          and on (job, instance, sender)
          (max_over_time(shortfall_fix_logged_on[1h]) == 1 or ALERTS{alertname="ShortfallFixSessionDropped"})
          unless on (job, sender) shortfall_fix_logged_on == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.sender }} went without a Logout, and is logged on at no node."
      - alert: ShortfallFixSessionLoggedOff
        expr: max by (job, sender) (shortfall_fix_logged_on) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.sender }} is logged on at no node. Mute this outside its hours."
      - alert: ShortfallFixFillsMayBeLost
        expr: increase(shortfall_fix_incidents_total{incident="loss"}[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.sender }} can no longer resend messages that never arrived. See `shortfall doubts`."
      - alert: ShortfallFixFileFault
        expr: increase(shortfall_fix_incidents_total{incident="file_fault"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't write the sequence numbers of {{ $labels.sender }}. It still books."
      - alert: ShortfallFixMessagesRejected
        expr: increase(shortfall_fix_messages_total{result="rejected"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Reports from {{ $labels.sender }} were not booked. The log of {{ $labels.instance }} says why."
