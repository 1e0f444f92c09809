package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Holder;
import org.shortfall.model.Input;
import org.shortfall.model.InputKind;
import org.shortfall.model.Outcome;
import org.shortfall.model.Role;
import org.shortfall.model.Scope;
import org.shortfall.model.Times;
import org.shortfall.model.UnknownTime;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/** Random journals with every kind of input, in which a token for the account A could have sent some. */
class ClientIsolationTest {
    private static final Holder CLIENT = new Holder(
            "client",
            new Scope(List.of("venue", "bank", "fixes", "drop", "old"), List.of(), List.of("A")),
            0,
            _ -> null);

    /** It takes a position, so that the operator's inputs mean the same in both runs. */
    private static final Input FILLER = new UnknownTime("A", 1, 1);

    /** All clients share the trade dates that a shard keeps beyond a week, so the journals end within their first. */
    private static final long END_NS = Times.toNs(Instant.parse("2026-03-08T00:00:00Z"));

    private static final int SEEDS = Integer.getInteger("seeds", InputKind.values().length);
    private static final int BODIES = 100;

    @Test
    void noInputThatOneClientMaySendChangesAnothersAnswer() {
        Set<InputKind> sent = EnumSet.noneOf(InputKind.class);
        for (int seed = 0; seed < SEEDS; seed++) {
            Rig rig = new Rig(1, seed);
            long request = 0;
            for (Body body : EveryKindJournal.of(seed, BODIES)) {
                if (!(body instanceof Timed(long timeNs, Records records))) {
                    var _ = rig.apply(body);
                    continue;
                }
                for (Input input : records.inputs()) {
                    // Whatever is due by now happens with the filler.
                    var _ = rig.apply(new Timed(timeNs, new Records(++request, List.of(FILLER))));
                    List<?> before = ofOthers(rig, value -> List.of(value.margin(), value.staleReasons()));
                    var _ = rig.apply(new Timed(timeNs, new Records(++request, List.of(input))));
                    if (isClients(input)) {
                        sent.add(InputKind.of(input));
                        assertThat(ofOthers(rig, value -> List.of(value.margin(), value.staleReasons())))
                                .as("seed %d, after %s", seed, input)
                                .isEqualTo(before);
                    }
                }
            }
        }
        assertThat(Stream.of(InputKind.values()).filter(kind -> kind.role() == Role.FILLS && !sent.contains(kind)))
                .containsExactlyInAnyOrder(InputKind.CLOSE_SOURCE, InputKind.SETTLED_RANGE, InputKind.SOURCE_GAP);
    }

    @Test
    void norDoOthersFiguresLaterDependOnThoseInputs() {
        IntStream.range(0, SEEDS).forEach(ClientIsolationTest::runWithAndWithoutClient);
    }

    private static void runWithAndWithoutClient(int seed) {
        Rig whole = new Rig(1, seed);
        Rig without = new Rig(1, seed);
        Function<TaggedValuation, Object> figures =
                value -> List.of(value.margin().equity(), value.margin().requirement());
        for (Body body : EveryKindJournal.of(seed, BODIES)) {
            if (body instanceof EntryTime(long timeNs) && timeNs > END_NS) {
                return;
            }
            Applied one = whole.apply(body);
            Applied other = without.apply(withoutClient(body));
            // A second entry for a bust or a delivery moves the positions by which the operator's later inputs name
            // theirs.
            if (one.tag().position() != other.tag().position()
                    || firmIsAnsweredOtherwise(body, one.outcomes(), other.outcomes())) {
                return;
            }
            assertThat(ofOthers(without, figures))
                    .as("seed %d, after %s", seed, body)
                    .isEqualTo(ofOthers(whole, figures));
        }
    }

    private static List<Object> ofOthers(Rig rig, Function<TaggedValuation, Object> part) {
        return Stream.of("B", "C", "LATE")
                .map(rig::read)
                .filter(Objects::nonNull)
                .map(part)
                .toList();
    }

    /** The firm can't redefine what the client holds, for example. It is told so, and the two runs then have different terms. */
    private static boolean firmIsAnsweredOtherwise(Body body, List<Outcome> one, List<Outcome> other) {
        return body instanceof Timed(long _, Records records)
                && IntStream.range(0, one.size())
                        .filter(row -> one.get(row) != other.get(row))
                        .mapToObj(records.inputs()::get)
                        .anyMatch(input -> input instanceof Input.ForEveryShard && Role.neededFor(input) == Role.ADMIN);
    }

    private static Body withoutClient(Body body) {
        return body instanceof Timed(long timeNs, Records records)
                ? new Timed(
                        timeNs,
                        new Records(
                                records.requestId(),
                                records.inputs().stream()
                                        .map(input -> isClients(input) ? FILLER : input)
                                        .toList()))
                : body;
    }

    private static boolean isClients(Input input) {
        return Role.neededFor(input) == Role.FILLS && CLIENT.refusalOf(List.of(input)) == null;
    }
}
