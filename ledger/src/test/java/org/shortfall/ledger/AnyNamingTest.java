package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.ledger.StockDesk.dividend;
import static org.shortfall.ledger.StockDesk.merger;
import static org.shortfall.ledger.StockDesk.opening;
import static org.shortfall.ledger.StockDesk.rename;
import static org.shortfall.ledger.StockDesk.split;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.CutOff;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;

/**
 * A stock is renamed from OLD to NEW, pays a dividend, splits, and buys TGT. Its inputs use either name, and come in any order. A model that
 * knows no names, and takes them in the order of their times, gives the right figures.
 */
class AnyNamingTest {
    private static final int SEEDS = Integer.getInteger("naming.seeds", 400);
    private static final long RENAMED_S = 300;
    private static final long MERGED_S = 800;
    private static final List<String> ACCOUNTS = List.of("A", "B");

    @Test
    void inTheOrderOfTheirTimesNobodyIsFlagged() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Story story = new Story(new Random(seed), true);
            StockDesk firm = story.tell();
            for (String account : ACCOUNTS) {
                assertThat(firm.flags(account))
                        .as("seed %d: %s", seed, story.steps)
                        .isEmpty();
                assertThat(Held.in(firm, account))
                        .as("seed %d: %s", seed, story.steps)
                        .isEqualTo(story.right.get(account));
            }
        }
    }

    @Test
    void inAnyOrderAnAccountIsRightOrFlaggedUntilItIsReconciled() {
        int unflagged = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Story story = new Story(new Random(seed), false);
            StockDesk firm = story.tell();
            List<String> flagged = ACCOUNTS.stream()
                    .filter(account -> !firm.flags(account).isEmpty())
                    .toList();
            unflagged += ACCOUNTS.size() - flagged.size();
            flagged.forEach(account -> applyRemedies(firm, account, story.right.get(account)));
            for (String account : ACCOUNTS) {
                assertThat(firm.flags(account))
                        .as("seed %d: %s", seed, story.steps)
                        .isEmpty();
                assertThat(Held.in(firm, account))
                        .as("seed %d, %s: %s", seed, account, story.steps)
                        .isEqualTo(story.right.get(account));
            }
        }
        assertThat(unflagged).isGreaterThan(SEEDS / 2);
    }

    /** Books a true statement, confirms the stock, and dismisses the doubts that ask for that. */
    private static void applyRemedies(StockDesk firm, String account, Held right) {
        long nowNs = (StockDesk.NOW + 20 * 86_400 + ACCOUNTS.indexOf(account)) * SECOND;
        firm.desk.clock(nowNs / SECOND);
        Held held = Held.in(firm, account);
        firm.save(new CutOff(account, nowNs, true));
        firm.save(new StatementAdjustment(
                account,
                nowNs,
                firm.desk.rig.ledger.applied().position(),
                1,
                0,
                true,
                List.of(new StatementAdjustment.OfPosition(
                        "", "NEW", new Quantity((right.shares - held.shares) * Quantity.ONE), 0)),
                List.of(new StatementAdjustment.OfCash("USD", BigDecimal.valueOf(right.cash - held.cash))),
                "kim",
                "close"));
        firm.save(new PriceConfirmation("NEW", "kim", "reconciled", nowNs));
        Sections state = firm.desk.rig.ledger.pastMeanings().state();
        List.copyOf(state.doubts.onAccounts.allOf(state.names.accounts().id(account)))
                .forEach(doubt -> firm.desk.send(new Dismissal(account, doubt.position(), "kim", "reconciled")));
    }

    private record Held(long shares, long cash) {
        static Held in(StockDesk firm, String account) {
            return new Held(
                    firm.desk.quantity(account, "NEW"), firm.desk.cash(account).longValueExact());
        }

        Held plus(Held other) {
            return new Held(shares + other.shares, cash + other.cash);
        }
    }

    private record Step(long timeS, List<Input> inputs) {
        @Override
        public String toString() {
            return "\n" + timeS + " " + inputs.getLast();
        }
    }

    private static final class Story {
        final List<Step> steps = new ArrayList<>();
        final Map<String, Held> right = new HashMap<>();

        private final Random random;
        private final boolean isOrdinary;
        private final long exS;
        private final long splitS;

        Story(Random random, boolean isOrdinary) {
            this.random = random;
            this.isOrdinary = isOrdinary;
            exS = 10 * random.nextLong(2, 79) + 1;
            splitS = 10 * random.nextLong(2, 79) + 2;
            ACCOUNTS.forEach(account -> right.put(account, new Held(0, 0)));
            if (random.nextInt(4) > 0) {
                add(RENAMED_S - 1, Inputs.stock("NEW", priceAt(RENAMED_S)));
            }
            // With no type, a row that follows a split is a merger.
            add(
                    RENAMED_S,
                    isOrdinary || splitS < RENAMED_S || random.nextBoolean()
                            ? rename("OLD", "NEW", RENAMED_S)
                            : new SymbolChange("OLD", "NEW", RENAMED_S * SECOND));
            add(exS, dividend(1, nameAt(exS), exS));
            add(splitS, split(1, nameAt(splitS), 2, 1, splitS));
            boolean buys = random.nextBoolean();
            for (String account : ACCOUNTS) {
                add(5, opening(account, nameAt(5), 100));
                hold(account, 100, 0, 5);
                if (buys) {
                    add(5, opening(account, "TGT", 100));
                    hold(account, 50, 0, MERGED_S);
                }
            }
            for (int number = 1; number <= 6; number++) {
                String account = ACCOUNTS.get(random.nextInt(2));
                long timeS = 10 * random.nextLong(1, 99) + 5;
                long shares = (random.nextBoolean() ? 10 : -10) * random.nextLong(1, 9);
                boolean isOfTarget = buys && timeS < MERGED_S && random.nextInt(3) == 0;
                long dollars = isOfTarget ? 25 : priceAt(timeS);
                add(
                        timeS,
                        new Fill(
                                "oms",
                                number,
                                account,
                                "trading",
                                isOfTarget ? "TGT" : nameAt(timeS),
                                shares,
                                dollars * Decimals.ONE,
                                timeS * SECOND));
                hold(account, isOfTarget ? shares / 2 : shares, -shares * dollars, isOfTarget ? MERGED_S : timeS);
            }
            Step merger = new Step(
                    MERGED_S,
                    List.of(
                            new Tick("NEW", price("50"), (MERGED_S - 1) * SECOND),
                            split(2, "TGT", 1, 2, MERGED_S),
                            merger("TGT", "NEW", MERGED_S)));
            if (isOrdinary) {
                if (buys) {
                    steps.add(merger);
                }
                steps.sort(Comparator.comparingLong(Step::timeS));
            } else {
                Collections.shuffle(steps, random);
                // A merger must name its buyer's present symbol.
                int renamedAt = steps.stream().map(Step::timeS).toList().indexOf(RENAMED_S);
                if (buys) {
                    steps.add(random.nextInt(renamedAt + 1, steps.size() + 1), merger);
                }
            }
        }

        /** Everything is sent twice, so an action that came before its name has another chance. A row that was refused for lack of a type gets one. */
        StockDesk tell() {
            StockDesk firm = new StockDesk();
            firm.stocks(100, "OLD");
            firm.stocks(25, "TGT");
            ACCOUNTS.forEach(account -> firm.cutOff(account, 5));
            steps.forEach(step -> step.inputs.forEach(firm.desk::send));
            firm.restart();
            if (!firm.desk.rig.ledger.names().instruments().symbol("OLD").equals("NEW")) {
                firm.desk.send(rename("OLD", "NEW", RENAMED_S));
            }
            steps.forEach(step -> step.inputs.forEach(firm.desk::send));
            ACCOUNTS.forEach(firm::complete);
            return firm;
        }

        private void hold(String account, long shares, long cash, long timeS) {
            long dividend = timeS < exS ? shares * (timeS < splitS && splitS < exS ? 2 : 1) : 0;
            right.merge(account, new Held(timeS < splitS ? 2 * shares : shares, cash + dividend), Held::plus);
        }

        private long priceAt(long timeS) {
            return timeS < splitS ? 100 : 50;
        }

        private String nameAt(long timeS) {
            return (isOrdinary && timeS < RENAMED_S) || random.nextBoolean() ? "OLD" : "NEW";
        }

        private void add(long timeS, Input input) {
            steps.add(new Step(timeS, List.of(input)));
        }
    }
}
