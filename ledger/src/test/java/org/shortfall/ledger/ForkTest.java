package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.Account;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;
import org.shortfall.model.Slots;
import org.shortfall.model.Version;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Fork;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Restoration;

/** A parent and its child together are the shard that they came from. */
class ForkTest {
    private static final int BODIES = 160;
    private static final List<String> MOVED = List.of("A", "C");
    private static final Fork FORK = new Fork(
            2,
            1,
            List.of(2),
            IntStream.range(0, Slots.COUNT)
                    .mapToObj(slot -> MOVED.stream().anyMatch(account -> Slots.of(account) == slot) ? 2 : 1)
                    .toList());

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 25));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachAccountGoesOnInOneShardAsIfThereHadBeenNoFork(int seed) {
        List<Body> journal = MixedJournal.of(seed, BODIES);
        Rig whole = new Rig(2, seed);
        Rig parent = new Rig(3, seed);
        journal.subList(0, BODIES / 2).forEach(body -> List.of(whole, parent).forEach(rig -> rig.apply(body)));
        Map<Integer, Rig> shards = Map.of(1, parent, 2, fork(parent));

        // After the fork each shard has identities of its own, so only what all shards get can be compared.
        for (Body body : journal.subList(BODIES / 2, BODIES)) {
            firmWide(body)
                    .ifPresent(common -> List.of(whole, parent, shards.get(2)).forEach(rig -> rig.apply(common)));
            for (String account : MixedJournal.ACCOUNTS) {
                int owner = FORK.shardOf(account);
                assertThat(figures(shards.get(owner), account)).isEqualTo(figures(whole, account));
                assertThat(shards.get(3 - owner).read(account)).isNull();
            }
        }
        for (Rig rig : List.of(whole, parent, shards.get(2))) {
            rig.apply(Epoch.of(1, Marks.NONE));
        }
        Counts all = whole.await(whole.ledger::counts);
        List<Counts> parts = shards.values().stream()
                .map(rig -> rig.<Counts>await(rig.ledger::counts))
                .toList();
        assertThat(parts.stream().mapToInt(Counts::accounts).sum()).isEqualTo(all.accounts());
        assertThat(parts.stream().mapToInt(Counts::inShortfall).sum()).isEqualTo(all.inShortfall());
        shards.forEach((shard, rig) -> {
            Rig.Saved saved = rig.snapshot();
            assertThat(Rig.restored(shard, saved.chunks, 1, seed).snapshot().hash)
                    .isEqualTo(saved.hash);
        });
    }

    @Test
    void aFillThatReachesTheParentTooLateLeavesItsNumberFreeAndAnEarlierOneIsARepeat() {
        Rig parent = new Rig(1, 1);
        Fill earlier = new Fill("venue", 1, "A", "", "ACME", 10, Decimals.ONE, 1);
        Fill late = new Fill("venue", 2, "A", "", "ACME", 5, Decimals.ONE, 2);
        parent.apply(
                Instrument.stock("ACME", 2 * Decimals.ONE), new Account("A", Method.RULES, BigDecimal.ZERO), earlier);
        long before = parent.ledger.applied().position();
        Rig child = fork(parent);

        assertThat(parent.apply(late).outcomes()).containsExactly(Outcome.REFUSED);
        assertThat(child.apply(earlier, late).outcomes()).containsExactly(Outcome.DUPLICATE, Outcome.SAVED);
        assertThat(child.margin("A").equity()).isEqualByComparingTo("15");
        assertThat(child.read("A").tag().position()).isEqualTo(before + 3);
        assertThat(parent.read("A")).isNull();
    }

    @Test
    void theTradingCoreStopsBookingForAnAccountThatHasMoved() {
        Rig parent = new Rig(1, 1);
        parent.apply(Inputs.stock("ACME", 2), Inputs.account("A", 0));
        parent.apply(Inputs.fills(List.of(Inputs.fill(1, "A", "ACME", 1, 2), Inputs.fill(2, "A", "ACME", 1, 2))));
        Rig child = fork(parent);

        Body late = Inputs.fills(List.of(Inputs.fill(3, "A", "ACME", 1, 2)));
        assertThat(parent.apply(late).outcomes()).containsExactly(Outcome.REFUSED);
        assertThat(child.apply(late).outcomes()).containsExactly(Outcome.SAVED);
    }

    @Test
    void aParentKnowsThatItsChildIsYetToBeginUntilThatOrARecoveryIsJournaled() {
        for (Body end : List.of(new Fork(2, 2, List.of(), FORK.owners()), new Restoration(7))) {
            Rig parent = new Rig(1, 1);
            assertThat(fork(parent).ledger.ownership().isYetToBegin(2)).isFalse();
            Rig restored = Rig.restored(parent.snapshot().chunks, 1, 1);
            assertThat(restored.ledger.ownership().isYetToBegin(2)).isTrue();
            restored.apply(end);
            restored.apply(FORK);
            assertThat(restored.ledger.ownership().isYetToBegin(2)).isFalse();
        }
    }

    @Test
    void aForkThatARecoveryMayRepeatOrAnEarlierVersionMadeSaysNothingOfItsChild() {
        Rig recovered = new Rig(1, 1);
        recovered.apply(new Restoration(7));
        for (Rig parent : List.of(recovered, new Rig(1, 1, Version.V4))) {
            fork(parent);
            assertThat(parent.ledger.ownership().isYetToBegin(2)).isFalse();
        }
    }

    /** Otherwise the child's disks count as empty, and it waits for an attestation. */
    @Test
    @ExpectedToFail(
            value = "A recovery may have lost the record of a child's beginning",
            withExceptions = AssertionError.class)
    void aChildThatARecoveryHasOvertakenMayStillBegin() {
        Rig parent = new Rig(1, 1);
        fork(parent);

        parent.apply(new Restoration(7));

        assertThat(parent.ledger.ownership().isYetToBegin(2)).isTrue();
    }

    private static Rig fork(Rig parent) {
        Rig.Saved saved = new Rig.Saved();
        parent.ledger.apply(Rig.bytes(FORK));
        parent.ledger.snapshotForChildren(_ -> saved, () -> {});
        // The parent drops its accounts while the snapshot is still being written.
        parent.apply(FORK);
        Rig child = Rig.restored(2, saved.chunks, 2, 1);
        child.apply(FORK);
        return child;
    }

    private static Optional<Body> firmWide(Body body) {
        return switch (body) {
            case Epoch _ -> Optional.of(body);
            case Records records ->
                Optional.of(new Records(
                        records.requestId(),
                        records.inputs().stream()
                                .filter(Input.ForEveryShard.class::isInstance)
                                .toList()));
            default -> Optional.empty();
        };
    }

    /** Reasons are left out, as they name positions, and the fork has taken one. */
    private static Optional<List<Object>> figures(Rig rig, String account) {
        return Optional.ofNullable(rig.read(account))
                .map(TaggedValuation::margin)
                .map(margin -> List.of(margin.equity(), margin.requirement(), margin.incomplete()));
    }
}
