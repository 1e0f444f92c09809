package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Executions.bust;
import static org.shortfall.ledger.Executions.correction;
import static org.shortfall.ledger.Executions.execution;
import static org.shortfall.ledger.Executions.id;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.fills;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Decimals.ONE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Margin;
import org.shortfall.model.Outcome;
import org.shortfall.model.Report;
import org.shortfall.protocol.Records;

/** Whatever the order of arrival, and whatever is repeated, a trade and its amendments leave the same account. */
class AmendmentOrderTest {
    /** Nothing says which of its corrections is the later, so its account is flagged. */
    private static final String UNORDERED = "equal times";

    private static final Input ACME = stock("ACME", 50);
    private static final Fill FILL = fill(1, "A", "ACME", 100, 49);

    /** Account A starts with nothing, so it ends with {@code size} shares at 50, bought at {@code price}. */
    record Story(String name, long size, long price, List<Input> inputs) {
        @Override
        public String toString() {
            return name;
        }
    }

    private static Story story(String name, long size, long price, Input... inputs) {
        return new Story(name, size, price, List.of(inputs));
    }

    static Stream<Story> stories() {
        Input trade = execution("T", "ACME", 100, 49);
        Input first = correction("C1", "T", 90, 48, 10);
        Input numbered = new FillCorrection("venue", 2, FILL, 90, 48 * ONE);
        Fill asCorrected = fill(2, "A", "ACME", 90, 48);
        return Stream.of(
                story(
                        "a chain with falling times",
                        70,
                        46,
                        ACME,
                        trade,
                        first,
                        correction("B", "C1", 80, 47, 9),
                        correction("A", "B", 70, 46, 8)),
                story(
                        "corrections that all name the trade",
                        80,
                        47,
                        ACME,
                        trade,
                        first,
                        correction("C2", "T", 80, 47, 12),
                        correction("C3", "T", 70, 46, 11)),
                story(
                        UNORDERED,
                        70,
                        46,
                        ACME,
                        trade,
                        correction("C9", "T", 80, 47, 10),
                        correction("C10", "T", 70, 46, 10)),
                story(
                        "a chain, then one that names the trade",
                        70,
                        46,
                        ACME,
                        trade,
                        first,
                        correction("C2", "C1", 80, 47, 11),
                        correction("C3", "T", 70, 46, 12)),
                story(
                        "a bust of a correction",
                        0,
                        0,
                        ACME,
                        trade,
                        first,
                        bust("B", "C1"),
                        correction("C2", "C1", 80, 47, 99)),
                story("two busts of a corrected trade", 0, 0, ACME, trade, first, bust("B1", "T"), bust("B2", "T")),
                story(
                        "a bust of a trade in an unknown instrument",
                        0,
                        0,
                        ACME,
                        execution("T", "TYPO", 100, 49),
                        first,
                        bust("B", "T")),
                story(
                        "a correction of the instrument",
                        90,
                        48,
                        ACME,
                        execution("T", "TYPO", 100, 49),
                        new ExecutionCorrection(id("C"), "T", "ACME", 90, 48 * ONE, 10)),
                story(
                        "a correction of the instrument, and two that name none",
                        70,
                        46,
                        ACME,
                        execution("T", "TYPO", 100, 49),
                        new ExecutionCorrection(id("C"), "T", "ACME", 90, 48 * ONE, 10),
                        correction("D", "C", 80, 47, 11),
                        correction("E", "T", 70, 46, 12)),
                story(
                        "numbered corrections that name the fill",
                        80,
                        47,
                        ACME,
                        FILL,
                        numbered,
                        new FillCorrection("venue", 3, FILL, 80, 47 * ONE)),
                story(
                        "a numbered chain through another source",
                        80,
                        47,
                        ACME,
                        FILL,
                        numbered,
                        new FillCorrection("desk", 0, asCorrected, 80, 47 * ONE)),
                story(
                        "numbered busts of a fill and of its correction",
                        0,
                        0,
                        ACME,
                        FILL,
                        numbered,
                        new FillBust("desk", 1, FILL),
                        new FillBust("desk", 2, asCorrected)));
    }

    @ParameterizedTest
    @MethodSource("stories")
    void everyOrderEndsAlike(Story story) {
        permute(new ArrayList<>(story.inputs), 0, order -> {
            Rig rig = new Rig(1, 1);
            rig.apply(account("A", 0));
            order.forEach(input -> assertThat(send(rig, input)).as("%s", order).isEqualTo(Outcome.SAVED));
            assertEnding(rig, story, order);
        });
    }

    @Property(tries = 500, seed = "1")
    void repeatsRestartsAndALateAccountChangeNothing(@ForAll long seed) {
        Random random = new Random(seed);
        List<Story> stories = stories().toList();
        Story story = stories.get(random.nextInt(stories.size()));
        List<Input> order = new ArrayList<>(story.inputs);
        order.addAll(story.inputs);
        order.add(account("A", 0));
        Collections.shuffle(order, random);
        Rig steady = new Rig(1, seed);
        Rig restarted = new Rig(2, seed);
        Set<Input> sent = new HashSet<>();
        for (Input input : order) {
            Outcome expected = sent.add(input) ? Outcome.SAVED : Outcome.DUPLICATE;
            if (input instanceof Report || expected == Outcome.SAVED) {
                assertThat(send(steady, input)).as("%s in %s", input, order).isEqualTo(expected);
                assertThat(send(restarted, input)).isEqualTo(expected);
                restarted = random.nextInt(3) == 0 ? Rig.restored(restarted.snapshot().chunks, 2, seed) : restarted;
            }
        }
        assertEnding(restarted, story, order);
        assertThat(restarted.snapshot().hash).isEqualTo(steady.snapshot().hash);
    }

    private static Outcome send(Rig rig, Input input) {
        var body = input instanceof Fill fill
                ? fills(List.of(fill))
                : new Records(input.toString().hashCode(), List.of(input));
        return rig.apply(body).outcomes().getFirst();
    }

    private static void assertEnding(Rig rig, Story story, List<Input> order) {
        Margin margin = rig.margin("A");
        assertThat(margin.equity().doubleValue()).as("%s", order).isEqualTo((double) (story.size * (50 - story.price)));
        assertThat(margin.requirement().doubleValue()).as("%s", order).isEqualTo(story.size * 12.5);
        assertThat(margin.incomplete()).as("%s", order).isEqualTo(story.name.equals(UNORDERED));
        assertThat(rig.suspense()).isEmpty();
    }

    private static void permute(List<Input> inputs, int fixed, Consumer<List<Input>> each) {
        if (fixed == inputs.size()) {
            each.accept(inputs);
        }
        for (int i = fixed; i < inputs.size(); i++) {
            Collections.swap(inputs, fixed, i);
            permute(inputs, fixed + 1, each);
            Collections.swap(inputs, fixed, i);
        }
    }
}
