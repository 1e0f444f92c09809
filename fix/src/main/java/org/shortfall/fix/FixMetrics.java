package org.shortfall.fix;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.Collector;
import java.util.List;
import java.util.Locale;
import org.shortfall.cluster.FixHealth.State;
import org.shortfall.cluster.FixSession;
import org.shortfall.fix.reports.Booker;

/** The gateway's metrics, by the counterparty's CompID. */
final class FixMetrics {
    private final Counter messages = counter("messages", "FIX messages by what became of them", "sender", "result");
    private final Counter incidents = counter("incidents", "What befell a FIX session", "sender", "incident");
    private final Counter turnedAway =
            counter("connections_refused", "FIX connections closed for their CompIDs, password or size");
    private final Gauge loggedOn = gauge("logged_on", "1 while the counterparty is logged on at this node", "sender");
    private final Gauge states =
            gauge("state", "1 for the state that the session is in at this node", "sender", "state");

    /** A series starts at zero, so that an alert on its increase sees the first event. */
    FixMetrics(List<FixSession> sessions) {
        for (FixSession session : sessions) {
            setState(session, State.LOGGED_OUT, false);
            for (Result result : Result.values()) {
                messages.initLabelValues(session.senderCompId(), label(result));
            }
            for (Incident incident : Incident.values()) {
                incidents.initLabelValues(session.senderCompId(), label(incident));
            }
        }
    }

    /** Finding a series costs far more than adding to it, so that is done once for each result in a batch. */
    void add(FixSession session, List<Booker.Settled> settled) {
        for (Result result : Result.values()) {
            int count = 0;
            for (int i = 0; i < settled.size(); i++) {
                count += settled.get(i).result() == result ? 1 : 0;
            }
            if (count > 0) {
                messages.labelValues(session.senderCompId(), label(result)).inc(count);
            }
        }
    }

    void add(FixSession session, Incident incident) {
        incidents.labelValues(session.senderCompId(), label(incident)).inc();
    }

    long get(String senderCompId, Result result) {
        return messages.labelValues(senderCompId, label(result)).getLongValue();
    }

    long get(String senderCompId, Incident incident) {
        return incidents.labelValues(senderCompId, label(incident)).getLongValue();
    }

    void setState(FixSession session, State current, boolean isLoggedOn) {
        loggedOn.labelValues(session.senderCompId()).set(isLoggedOn ? 1 : 0);
        for (State state : State.values()) {
            states.labelValues(session.senderCompId(), label(state)).set(state == current ? 1 : 0);
        }
    }

    void addTurnedAway() {
        turnedAway.inc();
    }

    List<Collector> collectors() {
        return List.of(messages, incidents, loggedOn, states, turnedAway);
    }

    private static Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name("shortfall_fix_" + name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .build();
    }

    private static Gauge gauge(String name, String help, String... labels) {
        return Gauge.builder()
                .name("shortfall_fix_" + name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .build();
    }

    private static String label(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
