package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.VenueRun.ACCOUNTS;
import static org.shortfall.fix.VenueRun.SESSION;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Reason;
import org.shortfall.model.SessionHours;

/** A hub passes on several brokers' reports in one session, and each broker numbers its own executions. */
class HubTest {
    private static final String ACCOUNT = ACCOUNTS.getFirst();
    private static final Duration A_WHILE = Duration.ofSeconds(3);

    private final Timeline time = new Timeline(1);
    private final SimulatedCluster cluster = new SimulatedCluster(time);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aSourceTagKeepsTheBrokersExecIdsApart() {
        ModelVenue hub = logOn(115, null);
        // The later rounds are read from the cache of forms.
        for (String execId : List.of("1", "2", "3", "3")) {
            fill(hub, "115=A|", execId);
            fill(hub, "115=B|", execId);
        }
        send(hub, "115=B|17=X|19=1|150=H|");
        send(hub, "115=B|17=Y|19=2|150=H|");

        assertThat(cluster.shardOf(ACCOUNT).figures(ACCOUNT)).containsEntry("ELM", 40L);
        assertThat(flags()).isEmpty();
    }

    @Test
    void oneBrokersBustDoesNotUndoAnothersTrade() {
        ModelVenue hub = logOn(115, null);
        fill(hub, "115=A|", "1");
        send(hub, "115=B|17=X|19=1|150=H|");

        assertThat(cluster.shardOf(ACCOUNT).figures(ACCOUNT)).containsEntry("ELM", 10L);
    }

    @Test
    void theSessionsAccountsAndGapsCoverItsBrokers() {
        ModelVenue hub = logOn(115, List.of(ACCOUNTS.getLast()));
        fill(hub, "115=A|", "1");
        assertThat(flags()).containsExactly("source venue");

        hub.cut(true);
        time.pass(Duration.ofSeconds(10));
        assertThat(flags()).containsExactly("source venue", "gap V");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutOneASecondBrokerOpensAGap(boolean atAnotherNode) {
        ModelVenue hub = logOn(null, null);
        fill(hub, "115=A|", "1");
        fill(hub, "", "2");
        fill(hub, "115=A|", "3");
        assertThat(flags()).isEmpty();
        if (atAnotherNode) {
            hub.logOut();
            cluster.logOn(hub, "b1");
        }

        fill(hub, "115=B|", "1");
        assertThat(flags()).containsExactly("gap brokers-V");
    }

    @Test
    void aDismissalHoldsOnlyUntilTheBrokerChangesAgain() {
        ModelVenue hub = logOn(null, null);
        fill(hub, "115=A|", "1");
        fill(hub, "115=B|", "2");
        cluster.dismiss("brokers-V");
        fill(hub, "115=B|", "3");
        assertThat(flags()).isEmpty();

        fill(hub, "115=A|", "3");
        assertThat(flags()).containsExactly("gap brokers-V");
    }

    @Test
    void aSessionMayStateThatItsExecIdsAreUnique() {
        ModelVenue hub = logOn(0, null);
        fill(hub, "115=A|", "1");
        fill(hub, "115=B|", "2");

        assertThat(flags()).isEmpty();
    }

    private ModelVenue logOn(@Nullable Integer sourceTag, @Nullable List<String> accounts) {
        FixSession session = SESSION.withDelivery(null, true, SessionHours.NONE, null, accounts)
                .withCounterparty(sourceTag, null, null);
        cluster.declare(session);
        ModelVenue hub = new ModelVenue(time, session, true);
        cluster.logOn(hub, "a1");
        return hub;
    }

    private void fill(ModelVenue hub, String header, String execId) {
        send(hub, header + "17=" + execId + "|150=F|32=10|31=50|");
    }

    private void send(ModelVenue hub, String fields) {
        String body = "%s37=O|1=%s|55=ELM|54=1|60=%s|".formatted(fields, ACCOUNT, ModelTrades.TIME.format(time.now()));
        hub.send(new ModelTrades.Report("8", body), false);
        time.pass(A_WHILE);
    }

    private List<String> flags() {
        return cluster.shardOf(ACCOUNT).margin(ACCOUNT).reasons().stream()
                .map(Reason::input)
                .toList();
    }
}
