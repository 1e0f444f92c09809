package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Rows.terms;
import static org.shortfall.model.Reason.Cause.DISPUTED_ACTION;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;

/** A holds 1,000,000 of a mortgage pool's original face, at par and a factor of 0.8. */
class BondFactorsTest {
    private static final String POOL = "POOL kind=bond price=100 multiplier=0.008";

    private static Desk desk(Version version) {
        Desk desk = new Desk(version, terms(POOL), account("A", 0), new OpeningPosition("A", "", "POOL", 1_000_000));
        desk.clock(1000);
        return desk;
    }

    private static OptionAdjustment factor(String multiplier, long effectiveS) {
        return new OptionAdjustment(
                "POOL", null, null, Multiplier.parse(multiplier), null, effectiveS * SECOND, 1000 * SECOND);
    }

    @Test
    void eachFactorLowersTheValueFromItsTimeAndPaysNothing() {
        Desk desk = desk(Version.CURRENT);
        assertThat(desk.send(factor("0.0078", 500))).isEqualTo(Outcome.SAVED);
        assertThat(desk.send(factor("0.0078", 500))).isEqualTo(Outcome.DUPLICATE);
        assertThat(desk.send(factor("0.0075", 2000))).isEqualTo(Outcome.SAVED);
        desk.send(terms(POOL));
        desk.restart();
        assertThat(desk.equity("A")).isEqualByComparingTo("780000");

        desk.clock(2000);
        assertThat(desk.equity("A")).isEqualByComparingTo("750000");
        assertThat(desk.cash("A")).isZero();
        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }

    @Test
    void fillsAndCouponsUseTheFactorOfTheirOwnTimeInAnyOrder() {
        List<Input> inputs = new ArrayList<>(List.of(
                new Fill("venue", 1, "A", "", "POOL", 100_000, price("100"), 300 * SECOND),
                new Dividend("agent", 1, "POOL", price("0.5"), 400 * SECOND).asRegular(),
                new Dividend("agent", 2, "POOL", price("0.25"), 700 * SECOND).asRegular(),
                new Tick("POOL", price("99"), 450 * SECOND),
                factor("0.0078", 500),
                new Fill("venue", 2, "A", "", "POOL", -200_000, price("100"), 600 * SECOND)));
        for (int seed = 0; seed < 60; seed++) {
            Collections.shuffle(inputs, new Random(seed));
            Desk desk = desk(Version.CURRENT);
            inputs.forEach(desk::send);

            assertThat(desk.cash("A")).as("%s", inputs).isEqualByComparingTo("" + (-80_000 + 4_400 + 156_000 + 1_755));
            assertThat(desk.equity("A")).as("%s", inputs).isEqualByComparingTo("" + (82_155 + 694_980));
        }
    }

    @Test
    void severalFactorsOneOfThemCorrectedAndARedemptionGiveTheSameCashInAnyOrder() {
        // The factors keep their order, and only fills follow the redemption, as the others would be refused.
        List<Input> inTurn = List.of(factor("0.0078", 500), factor("0.007", 800), factor("0.0075", 800));
        List<Input> others = new ArrayList<>(List.of(
                new Fill("venue", 1, "A", "", "POOL", 100_000, price("100"), 300 * SECOND),
                new Dividend("agent", 1, "POOL", price("0.5"), 400 * SECOND).asRegular(),
                new Fill("venue", 2, "A", "", "POOL", -200_000, price("101"), 600 * SECOND),
                new Dividend("agent", 2, "POOL", price("0.25"), 700 * SECOND).asRegular(),
                new Fill("venue", 3, "A", "", "POOL", 100_000, price("99"), 800 * SECOND),
                new Dividend("agent", 3, "POOL", price("0.1"), 900 * SECOND).asRegular()));
        int expected = -80_000 + 4_400 + 157_560 + 1_755 - 74_250 + 750 + 750_000;
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            Collections.shuffle(others, random);
            List<Input> inputs = new ArrayList<>(others);
            int at = -1;
            for (Input input : inTurn) {
                at = random.nextInt(at + 1, inputs.size() + 1);
                inputs.add(at, input);
            }
            int lateFills = (int)
                    inputs.reversed().stream().takeWhile(Fill.class::isInstance).count();
            inputs.add(inputs.size() - lateFills, new Expiry("POOL", price("100")));
            Desk desk = desk(Version.CURRENT);
            int restartAt = random.nextInt(inputs.size());
            for (Input input : inputs) {
                assertThat(desk.send(input)).as("%s in %s", input, inputs).isEqualTo(Outcome.SAVED);
                if (input.equals(inputs.get(restartAt))) {
                    desk.restart();
                }
            }

            assertThat(desk.cash("A")).as("%s", inputs).isEqualByComparingTo("" + expected);
            assertThat(desk.quantity("A", "POOL")).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"350, 784400", "450, 780000", "550, 780000"})
    void anOpeningOnEitherSideOfAFactorKeepsItsFaceAndGetsOnlyLaterCoupons(long cutOffS, String equity) {
        List<List<Input>> groups = new ArrayList<>(List.of(
                List.of(
                        CutOff.ofOpening("B", cutOffS * SECOND),
                        account("B", 0),
                        new OpeningPosition("B", "", "POOL", 1_000_000)),
                List.of(new Dividend("agent", 1, "POOL", price("0.55"), 400 * SECOND).asRegular()),
                List.of(factor("0.0078", 500))));
        for (int seed = 0; seed < 20; seed++) {
            Collections.shuffle(groups, new Random(seed));
            Desk desk = desk(Version.CURRENT);
            groups.forEach(group -> desk.rig.apply(group.toArray(Input[]::new)));

            assertThat(desk.equity("B")).as("%s", groups).isEqualByComparingTo(equity);
        }
    }

    @Test
    void aFactorNeedsItsTimeAndVersion8() {
        assertThat(desk(Version.CURRENT).refusal(factor("0.0078", 0))).contains("needs multiplier and effective");
        assertThat(desk(Version.V7).refusal(factor("0.0078", 500))).contains("not an option");
    }

    @Test
    void aFactorThatComesAfterALaterOneFlagsTheHolders() {
        Desk desk = desk(Version.CURRENT);
        desk.send(factor("0.0075", 600));

        assertThat(desk.send(factor("0.0078", 500))).isEqualTo(Outcome.REFUSED);
        assertThat(desk.causesAfterRestart("A")).containsExactly(DISPUTED_ACTION);
    }

    @Test
    void aRefusedChangeOfTermsFlagsTheHoldersUntilTheBondHasThoseTerms() {
        Desk desk = desk(Version.CURRENT);
        Input dispute = Objects.requireNonNull(Redefinitions.disputeOf(
                terms("POOL multiplier=0.0078"),
                name -> desk.rig.ledger.terms(
                        desk.rig.ledger.names().instruments().id(name))));
        desk.send(dispute);
        assertThat(desk.causesAfterRestart("A")).containsExactly(DISPUTED_ACTION);

        desk.send(factor("0.0078", 500));
        assertThat(desk.causesAfterRestart("A")).isEmpty();
    }
}
