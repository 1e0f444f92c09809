package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.ContractDesk.restart;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Outcome.SAVED;
import static org.shortfall.model.Reason.Cause.OLD_TERMS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Alias;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Version;

/** Under version 5, outdated terms that reach a holder under another name: by a change of symbol, a merger, or another member of its class. */
class OldTermsOfOthersTest {
    private static final String YESTERDAY = "X kind=stock price=50 long_rate=0.25";
    private static final String INDEX = "I kind=index price=500 group=G offset=0.9 move_down=0.06 long_rate=0.25";

    private final Desk desk =
            new Desk(Version.V5, terms(YESTERDAY), account("A", 0), new OpeningPosition("A", "", "X", 1_000));

    @ParameterizedTest
    @ValueSource(strings = {"ISIN", "NEW"})
    void aChangeOfSymbolKeepsTheReplacedTerms(String name) {
        save(new Alias("X", "ISIN"), terms("X long_rate=0.5"), new SymbolChange("X", "NEW"));
        restart(desk);

        save(name + " kind=stock price=50 long_rate=0.25");

        assertFlagged();
    }

    @Test
    void theRightTermEndsTheFlagUnderANewSymbol() {
        save("X long_rate=0.5", YESTERDAY);
        save(new SymbolChange("X", "NEW"));
        assertFlagged();

        save("NEW long_rate=0.5");

        assertQuiet();
    }

    @Test
    void aReplacedClassIsKnownUnderItsNewSymbol() {
        save(INDEX, "X class=I", "X kind=stock price=51 class=X");
        save(new SymbolChange("I", "J"));

        save("X kind=stock price=50 class=J");

        assertFlagged();
    }

    @ParameterizedTest
    @CsvSource({
        "long_rate=0.5, long_rate=0.25",
        "move_down=0.3, move_down=0.2",
        "liquid_quantity=10, liquid_quantity=20",
        "feed=main, feed=other"
    })
    void aMergerThatTakesATermFromItsBuyerIsFlaggedUntilItIsBack(String buyers, String targets) {
        save("X kind=stock price=51 " + buyers, "T kind=stock price=51 " + targets);
        save(new SymbolChange("T", "X"));
        restart(desk);
        save("X short_rate=0.6");
        assertFlagged();

        save("X kind=stock price=51 " + buyers);

        assertQuiet();
    }

    @Test
    void anAliasThatMergesOtherTermsIsFlaggedUntilConfirmed() {
        save("T kind=stock price=50 long_rate=0.5");
        save(new Alias("X", "T"));
        assertFlagged();

        confirm("X");

        assertQuiet();
    }

    @Test
    void aMergerOfEqualTermsIsQuietAndKeepsWhatEitherHadReplaced() {
        save("X long_rate=0.5", "T kind=stock price=50 long_rate=0.5");
        save(new SymbolChange("T", "X"));
        assertQuiet();

        save(YESTERDAY);

        assertFlagged();
    }

    @Test
    void aMergerDoesNotEndItsBuyersDoubt() {
        save("X long_rate=0.5", YESTERDAY, "T kind=stock price=50 long_rate=0.25");
        save(new SymbolChange("T", "X"));
        assertFlagged();

        save("X long_rate=0.5");

        assertQuiet();
    }

    @ParameterizedTest
    @ValueSource(strings = {"offset=0.1", "group=H", "move_down=0.2"})
    void anOldTermOfAClassFlagsItsMembersUntilItIsPutRight(String today) {
        save(INDEX, "X class=I", "I long_rate=0.3 " + today, INDEX);
        restart(desk);
        confirm("X");
        assertFlagged();

        save("I long_rate=0.3 " + today);

        assertQuiet();
    }

    @Test
    void aMembersOwnOldRateFlagsNoOther() {
        save(INDEX, "X class=I", "I long_rate=0.3", INDEX);

        assertQuiet();
    }

    @Test
    void theFlagOfAClassFollowsItsMembers() {
        save(INDEX, "I offset=0.1", INDEX, "X class=I");
        assertFlagged();
        save("X class=X");
        assertQuiet();
        save("X class=I");

        confirm("I");

        assertQuiet();
    }

    @Test
    void aMembersOwnDoubtAndThatOfItsClassEndApart() {
        save(INDEX, "X class=I", "I offset=0.1", INDEX, "X long_rate=0.5", YESTERDAY, "X long_rate=0.5");
        assertFlagged();

        save(YESTERDAY, "I offset=0.1");
        assertFlagged();

        save("X long_rate=0.5");
        assertQuiet();
    }

    @Test
    void everyShardFlagsAClassAndAMerger() {
        ShardPair shards = new ShardPair(Version.V5);
        shards.decide(10, terms(INDEX), terms("X class=I"), terms("I offset=0.1"), terms(INDEX));
        assertBoth(shards, true);
        shards.decide(20, terms("I offset=0.1"));
        assertBoth(shards, false);

        shards.decide(30, terms("B kind=stock price=100 class=I long_rate=0.5"), new SymbolChange("X", "B"));
        assertBoth(shards, true);
        shards.decide(40, terms("B long_rate=0.5"));
        assertBoth(shards, false);
    }

    private static void assertBoth(ShardPair shards, boolean isFlagged) {
        shards.carry();
        for (String account : new String[] {"A", "O"}) {
            assertThat(doubts(shards.first, account).contains(OLD_TERMS)).isEqualTo(isFlagged);
            assertThat(doubts(shards.second, account).contains(OLD_TERMS)).isEqualTo(isFlagged);
        }
    }

    private void assertFlagged() {
        assertThat(doubts(desk, "A")).containsExactly(OLD_TERMS);
    }

    private void assertQuiet() {
        assertThat(doubts(desk, "A")).isEmpty();
    }

    private void confirm(String name) {
        save(new PriceConfirmation(name, "kim", "checked", Desk.SECOND));
    }

    private void save(String... rows) {
        for (String row : rows) {
            save(terms(row));
        }
    }

    private void save(Input... inputs) {
        for (Input input : inputs) {
            assertThat(desk.send(input)).as(input.toString()).isEqualTo(SAVED);
        }
    }
}
