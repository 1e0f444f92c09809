package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.longRate;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;
import static org.shortfall.model.Reason.Cause.OLD_TERMS;
import static org.shortfall.model.Reason.Cause.UNCHECKED_REPEAT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Kind;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/** Inputs that were first sent under version 4, which kept less of them. */
class ResentAfterUpgradeTest {
    private static final long HOUR_S = 3600;
    private static final Input FIRST_TERMS = Inputs.instrument("X", Kind.STOCK, 100, longRate(25), "USD", "main");

    private final Desk desk = new Desk(
            Version.V4,
            FIRST_TERMS,
            stock("Y", 100),
            account("A", 0),
            account("B", 0),
            new OpeningPosition("A", "", "X", 10));

    @Test
    void aFillThatHadNoTimeIsARepeatAtItsTrueOne() {
        desk.rig.apply(new UnknownTime("B", 0, 20 * HOUR_S * SECOND), fill(1, "B", 20));
        desk.rig.apply(new UnknownTime("B", 0, 30 * HOUR_S * SECOND), fill(2, "B", 30), fill(3, "A", 30));
        upgrade();

        assertThat(desk.rig.apply(fill(1, "B", 10), fill(2, "B", 25)).outcomes())
                .containsOnly(DUPLICATE);
        assertThat(doubts(desk, "B")).doesNotContain(UNCHECKED_REPEAT);
        assertThat(desk.rig.apply(fill(1, "B", 44), fill(3, "A", 25)).outcomes())
                .containsOnly(DUPLICATE);
        assertThat(doubts(desk, "A")).contains(UNCHECKED_REPEAT);
        assertThat(doubts(desk, "B")).contains(UNCHECKED_REPEAT);
    }

    @Test
    void replacedRatesStayReplaced() {
        desk.send(Rows.terms("X long_rate=0.5"));
        upgrade();

        desk.send(FIRST_TERMS);

        assertThat(doubts(desk, "A")).contains(OLD_TERMS);
    }

    @ParameterizedTest
    @CsvSource({
        "kind=stock price=99 long_rate=0.25, true",
        "long_rate=0.6; kind=stock price=99 long_rate=0.25, true",
        "kind=stock price=99 long_rate=0.25; kind=stock price=100 long_rate=0.5, false",
        "kind=stock price=101 long_rate=0.5, false",
        "kind=stock price=101 long_rate=0.6, false",
        "kind=stock price=101 long_rate=0.6; kind=stock price=102 long_rate=0.5, false",
        "kind=stock price=98 long_rate=0.2; kind=stock price=99 long_rate=0.25, true",
        "kind=stock price=101 long_rate=0.4; long_rate=0.45; kind=stock price=102 long_rate=0.3, false",
        "long_rate=0.25, false"
    })
    void onlyTheFirstCutOfARateIsDoubted(String rows, boolean isFlagged) {
        desk.send(Rows.terms("X long_rate=0.5"));
        upgrade();

        for (String row : rows.split("; ", -1)) {
            desk.send(Rows.terms("X " + row));
            ContractDesk.restart(desk);
        }

        assertThat(doubts(desk, "A").contains(OLD_TERMS)).isEqualTo(isFlagged);
    }

    @Test
    void anInstrumentFromAfterTheUpgradeHasNoUnknownPast() {
        upgrade();
        List<Input> definition = List.of(Rows.terms("Z kind=stock price=10 long_rate=0.5"));
        desk.rig.apply(new Timed(10 * SECOND, new Records(1, Records.UNSTAMPED, true, definition)));
        desk.send(new OpeningPosition("B", "", "Z", 10));

        desk.send(Rows.terms("Z kind=stock price=11 long_rate=0.25"));

        assertThat(doubts(desk, "B")).doesNotContain(OLD_TERMS);
    }

    @Test
    void aRefusedDividendFlagsItsHoldersOnceItIsSentAgain() {
        Dividend dividend = new Dividend("dividends", 1, "X", price("2000"), 50 * SECOND);
        assertThat(desk.send(dividend)).isEqualTo(REFUSED);
        upgrade();

        assertThat(desk.send(dividend)).isEqualTo(REFUSED);
        assertThat(doubts(desk, "A")).contains(DISPUTED_ACTION);
    }

    private static Fill fill(long sequence, String account, long hour) {
        return new Fill("oms", sequence, account, "", "Y", 1, price("100"), hour * HOUR_S * SECOND);
    }

    private void upgrade() {
        desk.rig.apply(new Activation(Version.V5));
        ContractDesk.restart(desk);
    }
}
