package org.shortfall.fix;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.Collector;
import java.util.List;
import java.util.Locale;
import org.shortfall.cluster.FixSession;

/** The gateway's metrics, by the counterparty's CompID. */
final class Counts {
    private final Counter messages = Counter.builder()
            .name("shortfall_fix_messages")
            .help("FIX messages by what became of them")
            .labelNames("sender", "result")
            .withoutExemplars()
            .build();
    private final Gauge loggedOn = Gauge.builder()
            .name("shortfall_fix_logged_on")
            .help("1 while the counterparty is logged on at this node")
            .labelNames("sender")
            .withoutExemplars()
            .build();
    private final Counter turnedAway = Counter.builder()
            .name("shortfall_fix_connections_refused")
            .help("FIX connections closed for their CompIDs, password or size")
            .withoutExemplars()
            .build();

    /** A series starts at zero, so that an alert on its increase sees the first event. */
    Counts(List<FixSession> sessions) {
        for (FixSession session : sessions) {
            setLoggedOn(session, false);
            for (Result result : Result.values()) {
                messages.initLabelValues(session.senderCompId(), label(result));
            }
        }
    }

    void add(FixSession session, Result result) {
        messages.labelValues(session.senderCompId(), label(result)).inc();
    }

    long get(String senderCompId, Result result) {
        return messages.labelValues(senderCompId, label(result)).getLongValue();
    }

    void setLoggedOn(FixSession session, boolean value) {
        loggedOn.labelValues(session.senderCompId()).set(value ? 1 : 0);
    }

    void addTurnedAway() {
        turnedAway.inc();
    }

    List<Collector> collectors() {
        return List.of(messages, loggedOn, turnedAway);
    }

    private static String label(Result result) {
        return result.name().toLowerCase(Locale.ROOT);
    }
}
