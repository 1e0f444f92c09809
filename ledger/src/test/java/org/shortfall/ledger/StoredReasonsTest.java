package org.shortfall.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.UnbookedReport;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** From version 3 the state holds none of our words, and the doubts of version 2 carry on. */
class StoredReasonsTest {
    private static final Fill FAR_FROM_THE_MARK = fill(1, "A", "X", 1, 5000);
    private static final Fill CONFLICTING = fill(1, "A", "X", 2, 5000);
    private static final UnbookedReport UNBOOKED = new UnbookedReport("copy", null, "E1", "A", null, "X", "why");

    @Test
    void bothVersionsGiveTheSameWordsAndOnlyTheOldOneStoresThem() {
        Desk old = doubted(Version.V2);
        Desk current = doubted(Version.CURRENT);
        List<Reason> reasons = current.rig.margin("A").reasons();
        assertThat(old.rig.margin("A").reasons())
                .hasSize(4)
                .map(reason -> reason.cause() == Reason.Cause.SUSPECT_FILL
                        ? reason.withDetail("4900.00 USD at stake: " + reason.detail())
                        : reason)
                .as("with a suspect fill's size, which is new")
                .isEqualTo(reasons);

        assertThat(stored(old)).contains("of source", "with the mark at", "run it again");
        assertThat(stored(current)).doesNotContain("of source", "with the mark at", "run it again", "at stake");

        long hash = current.rig.snapshot().hash;
        current.restart();
        assertThat(current.rig.margin("A").reasons()).isEqualTo(reasons);
        assertThat(current.rig.snapshot().hash).isEqualTo(hash);
    }

    @Test
    void aDoubtOfVersionTwoIsStillKnownAndEndedAfterTheUpgrade() {
        Desk desk = doubted(Version.V2);
        assertThat(desk.send(new Dismissal("A", 4, "kim", "seen"))).isEqualTo(Outcome.SAVED);
        desk.rig.apply(new Activation(Version.V3));
        desk.restart();

        assertThat(desk.rig.apply(CONFLICTING, UNBOOKED).outcomes())
                .containsExactly(Outcome.CONFLICT, Outcome.DUPLICATE);
        assertThat(desk.rig.margin("A").reasons()).hasSize(3);

        desk.rig.apply(new FillBust("desk", 1, FAR_FROM_THE_MARK), new LoadNotice("A", 1, true));
        assertThat(desk.rig.margin("A").reasons()).map(Reason::cause).containsExactly(Reason.Cause.REJECTED_REPORT);
    }

    private static Desk doubted(Version version) {
        Desk desk = new Desk(version, stock("X", 100), account("A", 0));
        desk.rig.apply(FAR_FROM_THE_MARK, CONFLICTING, UNBOOKED, new LoadNotice("A", 1, false));
        return desk;
    }

    private static String stored(Desk desk) {
        return desk.rig.snapshot().chunks.stream()
                .map(chunk -> new String(chunk, ISO_8859_1))
                .collect(Collectors.joining());
    }
}
