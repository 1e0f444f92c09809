package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Reason.Cause.NEVER_PRICED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;

/** FB has become META, and a new listing has had its ticker since second 50. A feed's image still has the old company's last tick. */
class ReusedTickerTest {
    private Desk desk;

    @Test
    void theOldCompanysTickDoesNotNameTheNewListing() {
        holdTheNewListing(Version.CURRENT);

        nameByTick("100", 40);
        assertThat(causes()).contains(NEVER_PRICED);

        desk.restart();
        nameByTick("100", 40);
        assertThat(causes()).contains(NEVER_PRICED);

        nameByTick("21", 99);
        assertThat(causes()).isEmpty();
        assertThat(desk.equity("A")).isEqualByComparingTo("1010");
    }

    @Test
    void aJournalOfVersion6KeepsItsAnswers() {
        holdTheNewListing(Version.V6);

        nameByTick("100", 40);

        assertThat(causes()).doesNotContain(NEVER_PRICED);
    }

    /** A mention does not say which tick made it. So the price desk asks this, and mentions nothing on such a tick. */
    @Test
    void theLedgerSaysWhichTicksAreTheOldCompanysOnceAFileHasPricedTheListing() {
        holdTheNewListing(Version.CURRENT);
        desk.send(new Tick("FB", price("21"), 60 * SECOND));
        InstrumentNames names = desk.rig.ledger.names().instruments();

        assertThat(names.symbolMeantAnother(names.id("FB"), 40 * SECOND)).isTrue();
        assertThat(names.symbolMeantAnother(names.id("FB"), 50 * SECOND)).isFalse();
        assertThat(names.symbolMeantAnother(names.id("META"), 40 * SECOND)).isFalse();
    }

    private void holdTheNewListing(Version version) {
        desk = new Desk(
                version,
                terms("FB kind=stock price=100 feed=main"),
                terms("NEW kind=stock price=20 feed=main"),
                account("A", 1000));
        desk.send(new SymbolChange("FB", "META"));
        desk.clock(100);
        assertThat(desk.send(new SymbolChange("NEW", "FB", 50 * SECOND))).isEqualTo(Outcome.SAVED);
        desk.fill("A", "FB", 10, "20", 60);
    }

    private void nameByTick(String price, long timeS) {
        int id = desk.rig.ledger.names().instruments().id("FB");
        Marks marks = new Marks.Builder(1).add(id, price(price), timeS * SECOND).build();
        desk.rig.apply(new Epoch(
                100 * SECOND, 0, 0, Epoch.KEEP_DATES, marks, List.of(), List.of(new Mentions("main", List.of(id)))));
    }

    private List<Reason.Cause> causes() {
        return desk.rig.read("A").staleReasons().stream().map(Reason::cause).toList();
    }
}
