package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.adjustment;
import static org.shortfall.ledger.ContractDesk.call;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.osi;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.ContractDesk.split;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.BUST_AFTER_STATEMENT;
import static org.shortfall.model.Reason.Cause.LATE_SPLIT;
import static org.shortfall.model.Reason.Cause.UNADJUSTED_OPTION;

import java.time.LocalDate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dividend;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Quantity;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;

/** Version 4 kept no record of deliveries, or of when terms came. An input that may need one flags the accounts. */
class AcrossTheUpgradeTest {
    private static final String LISTED = osi("X", "80");
    private static final LocalDate EXPIRY = LocalDate.of(2027, 3, 19);
    private static final long DAY_S = 86_400;
    private static final Fill PURCHASE = purchase(1, "A", "C");
    private static final Fill UNEXERCISED = purchase(2, "B", LISTED);

    private final Desk desk = new Desk(
            Version.V4,
            stock("X", 120),
            call("C", "90", "30").withExpiry(EXPIRY),
            call(LISTED, "80", "40").withExpiry(EXPIRY),
            account("A", 0),
            account("B", 0));

    private static Fill purchase(long sequence, String account, String option) {
        return new Fill("oms", sequence, account, "", option, 4, price("35"), 5 * SECOND);
    }

    @BeforeEach
    void buy() {
        desk.tick("X", "120", 1);
        desk.tick("C", "30", 1);
        desk.tick(LISTED, "40", 1);
        desk.clock(100);
        save(PURCHASE);
        save(UNEXERCISED);
    }

    @Test
    void aLateSplitFlagsAnEarlierExercise() {
        exercise();
        upgrade();
        save(split(1, 2, 1, 10, 101));

        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
    }

    @Test
    void aBustFlagsOnlyTheAccountThatHasExercised() {
        exercise();
        upgrade();
        save(new FillBust("desk", 1, PURCHASE));
        save(new FillBust("desk", 2, UNEXERCISED));

        assertThat(doubts(desk, "A")).containsExactly(BUST_AFTER_STATEMENT);
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @Test
    void aSplitSoonAfterFlagsAStrikeThatNoSymbolBearsOut() {
        save(call("C", "45", "30").withExpiry(EXPIRY));
        upgrade();
        splitOnTime(DAY_S);

        assertThat(doubts(desk, "A")).contains(LATE_SPLIT);
        assertThat(doubts(desk, "B")).isEmpty();
    }

    @Test
    void aSplitLongAfterFlagsNobody() {
        upgrade();
        splitOnTime(15 * DAY_S);

        assertThat(doubts(desk, "A")).isEmpty();
    }

    @Test
    void aLaterActionsTermsDoNotAnswerAnEarlierOne() {
        save(split(1, 3, 2, 10, 100));
        upgrade();
        desk.clock(110);
        save(new Dividend("dividends", 1, "X", price("1"), 105 * SECOND, true));
        save(adjustment("C", null, "89", null, 105, 111));

        assertThat(doubts(desk, "A")).contains(UNADJUSTED_OPTION);
    }

    private void exercise() {
        save(Delivery.exercise("occ", 1, "A", "", "C", Quantity.of(4), 20 * SECOND));
        assertThat(doubts(desk, "A")).isEmpty();
    }

    private void upgrade() {
        desk.rig.apply(new Activation(Version.V5));
        restart(desk);
    }

    private void splitOnTime(long effectiveS) {
        save(split(1, 2, 1, effectiveS, 101));
        desk.clock(effectiveS + 1);
    }

    private void save(Input input) {
        assertThat(desk.send(input)).isEqualTo(SAVED);
    }
}
