package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.model.InputKind;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.HeldDeliveries;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;

/**
 * State follows from the journal alone: a replica that restores a snapshot at any position goes on exactly as one that
 * never stopped. It fails if a section keeps something, such as an order, that its snapshot does not give back. Set
 * {@code seeds} to run more.
 */
class RestoreEverywhereTest {
    private static final int BODIES = 150;

    /** Every so many positions the restored replica runs to the end, since a bad restore may show only much later. */
    private static final int LONG_RUN_EVERY = 25;

    private record Step(List<Outcome> outcomes, Map<Integer, String> reasons, List<TaggedValuation> accounts) {
        static Step of(Rig rig, Applied receipt) {
            return new Step(
                    receipt.outcomes(),
                    receipt.reasons(),
                    EveryKindJournal.ACCOUNTS.stream().map(rig::read).toList());
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", InputKind.values().length));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aReplicaThatRestoresAtAnyPositionGoesOnAsOneThatNeverStopped(int seed) {
        List<Body> journal = new ArrayList<>(EveryKindJournal.of(seed, BODIES));
        Rig steady = new Rig(1, seed);
        List<Rig.Saved> before = new ArrayList<>(List.of(steady.snapshot()));
        List<Step> steps = new ArrayList<>();
        for (int at = 0; at < BODIES; at++) {
            Applied receipt = applyAlone(steady, journal.get(at));
            if (!receipt.heldDeliveries().isEmpty()) {
                journal.add(at + 1, new HeldDeliveries(receipt.heldDeliveries()));
            }
            steps.add(Step.of(steady, receipt));
            before.add(steady.snapshot());
        }
        for (int from = 0; from < BODIES; from++) {
            Rig restored = Rig.restored(before.get(from).chunks, 1, seed);
            int end = from % LONG_RUN_EVERY == 0 ? BODIES : from + 1;
            for (int at = from; at < end; at++) {
                String where = "restored before body %d, after body %d: %s".formatted(from, at, journal.get(at));
                assertThat(Step.of(restored, applyAlone(restored, journal.get(at))))
                        .as(where)
                        .isEqualTo(steps.get(at));
                Rig.Saved now = restored.snapshot();
                Rig.Saved expected = before.get(at + 1);
                assertThat(now.digest)
                        .as(() -> "parts " + partsThatDiffer(now, expected) + ", " + where)
                        .isEqualTo(expected.digest);
            }
        }
    }

    @Test
    void everyKindOfInputIsSavedInThoseJournals() {
        Set<InputKind> saved = EnumSet.noneOf(InputKind.class);
        IntStream.range(0, InputKind.values().length).forEach(seed -> {
            Rig rig = new Rig(1, seed);
            for (Body body : EveryKindJournal.of(seed, BODIES)) {
                List<Outcome> outcomes = rig.apply(body).outcomes();
                if (body instanceof Timed(long _, Records records)) {
                    IntStream.range(0, outcomes.size())
                            .filter(i -> outcomes.get(i) == Outcome.SAVED)
                            .forEach(
                                    i -> saved.add(InputKind.of(records.inputs().get(i))));
                }
            }
        });
        // Only another shard can send a superseded definition.
        assertThat(saved).containsExactlyElementsOf(EnumSet.complementOf(EnumSet.of(InputKind.SUPERSEDED_DEFINITION)));
    }

    /** What a node journals in reply to a receipt is no part of the state, so both replicas take the first one's. */
    private static Applied applyAlone(Rig rig, Body body) {
        return rig.await(done -> rig.ledger.apply(Rig.bytes(body), true, done));
    }

    /** Their codes, which are each chunk's second byte. The last chunk holds only the hash. */
    private static Set<Byte> partsThatDiffer(Rig.Saved one, Rig.Saved other) {
        Set<Byte> parts = new TreeSet<>();
        for (byte[] chunk : one.chunks.subList(0, one.chunks.size() - 1)) {
            if (other.chunks.stream().noneMatch(each -> Arrays.equals(each, chunk))) {
                parts.add(chunk[1]);
            }
        }
        return parts;
    }
}
