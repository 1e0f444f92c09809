package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.shortfall.ledger.RandomJournal.Item;
import org.shortfall.model.Input;
import org.shortfall.model.Margin;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tag;

/** Runs disorderly journals with the executors interleaved at random, and holds every result to a plain model. */
class RandomJournalTest {
    private static final int BODIES = 150;

    private List<Item> journal;
    private PlainShard model;
    private int unanswered;

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerIsRightForItsTag(int seed) {
        start(seed);
        Random random = new Random(seed);
        Rig rig = new Rig(1 + seed % 4, seed);
        long position = 0;
        for (Item item : journal) {
            long end = position += item.body().inputCount();
            boolean withAnswers = random.nextBoolean();
            rig.ledger.apply(Rig.bytes(item.body()), withAnswers, once(got -> check(got, item, end, withAnswers)));
            if (random.nextInt(10) == 0) {
                rig.ledger.census(once(census -> checkCensus(census, end)));
            }
            long atLeast = random.nextLong(rig.ledger.applied().position() + 1);
            rig.ledger.read(RandomJournal.ACCOUNTS, atLeast, once(answers -> checkRead(answers, atLeast)));
            runAWhile(rig, random);
        }
        rig.settle();

        assertThat(unanswered).isZero();
        assertThat(rig.swept).hasSize(model.epochPositions.size() - 1).allSatisfy(this::checkCrossings);
        assertThat(rig.swept).map(crossings -> crossings.tag().epoch()).isSorted();
        assertThat(rig.ledger.unsweptEpochs()).isZero();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aReplicaRestoredWithOtherWorkersAgrees(int seed) {
        start(seed);
        Random random = new Random(seed);
        int cut = random.nextInt(BODIES);
        Rig original = new Rig(1 + seed % 4, seed);
        Rig.Saved saved = new Rig.Saved();
        for (int i = 0; i < BODIES; i++) {
            if (i == cut) {
                original.ledger.snapshot(saved);
            }
            original.ledger.apply(Rig.bytes(journal.get(i).body()));
            runAWhile(original, random);
        }
        original.settle();

        Rig copy = Rig.restored(saved.chunks, 1 + random.nextInt(5), seed);
        assertThat(copy.snapshot().hash).isEqualTo(saved.hash);
        long position = saved.tag.position();
        for (Item item : journal.subList(cut, BODIES)) {
            position += item.body().inputCount();
            check(copy.apply(item.body()), item, position, true);
        }

        assertThat(copy.snapshot().hash).isEqualTo(original.snapshot().hash);
        List<Crossings> afterBaseline = copy.swept.stream().skip(1).toList();
        assertThat(original.swept.reversed().subList(0, afterBaseline.size()).reversed())
                .isEqualTo(afterBaseline);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theListAndTheStreamJoin(int seed) {
        start(seed);
        Random random = new Random(seed);
        Rig rig = new Rig(3, seed);
        List<Census> lists = new ArrayList<>();
        for (int i = 0; i < BODIES; i++) {
            rig.ledger.catchingUp(i > 10 && i < 40);
            if (i == 20 || i == 70) {
                rig.ledger.shortfallsAtNextEpoch(lists::add);
            }
            rig.ledger.apply(Rig.bytes(journal.get(i).body()));
            runAWhile(rig, random);
        }
        rig.settle();

        assertThat(lists).hasSize(2);
        for (Census list : lists) {
            Set<String> members = new TreeSet<>();
            list.accounts().forEach(account -> members.add(account.account()));
            assertThat(list.accounts())
                    .map(account -> account.margin().excess())
                    .isSorted();
            List<Crossings> since =
                    rig.await(done -> rig.ledger.crossingsAfter(list.tag().epoch(), done));
            since.forEach(crossings -> crossings
                    .accounts()
                    .forEach(account -> assertThat(
                                    account.margin().inShortfall()
                                            ? members.add(account.account())
                                            : members.remove(account.account()))
                            .isTrue()));
            assertThat(members).isEqualTo(inShortfall(model.epochPositions.size() - 1));
            assertThat(rig.<Counts>await(rig.ledger::counts).inShortfall()).isEqualTo(members.size());
        }
    }

    private void start(int seed) {
        journal = RandomJournal.of(seed, BODIES);
        model = new PlainShard(journal);
    }

    private static void runAWhile(Rig rig, Random random) {
        for (int steps = random.nextInt(16); steps > 0; steps--) {
            rig.step();
        }
    }

    private <T> Consumer<T> once(Consumer<T> check) {
        unanswered++;
        return result -> {
            unanswered--;
            check.accept(result);
        };
    }

    private void check(Applied receipt, Item item, long end, boolean withAnswers) {
        assertThat(receipt.tag().position()).isEqualTo(end);
        for (int i = 0; i < item.inputs().size(); i++) {
            Input input = item.inputs().get(i);
            Outcome expected = model.outcomes.get((int) end - item.inputs().size() + i + 1);
            if (expected != null) {
                assertThat(receipt.outcomes().get(i)).as("%s", input).isEqualTo(expected);
                assertThat(receipt.reasons().containsKey(i))
                        .isEqualTo(expected == Outcome.REFUSED
                                || (expected == Outcome.CONFLICT && input instanceof OpeningPosition));
            }
            if (withAnswers && input instanceof Input.ForAccount named) {
                TaggedValuation answer = receipt.answers().get(i);
                Tag tag = answer == null ? receipt.tag() : answer.tag();
                assertThat(tag.position()).isGreaterThanOrEqualTo(end);
                assertThat(answer == null ? null : answer.margin())
                        .isEqualTo(marginsAt(tag).get(named.account()));
            }
        }
    }

    private void checkRead(List<TaggedValuation> answers, long atLeast) {
        for (int i = 0; i < answers.size(); i++) {
            String account = RandomJournal.ACCOUNTS.get(i);
            TaggedValuation answer = answers.get(i);
            if (answer == null) {
                assertThat(model.marginsAt.get((int) atLeast)).doesNotContainKey(account);
            } else {
                assertThat(answer.tag().position()).isGreaterThanOrEqualTo(atLeast);
                assertThat(answer.margin()).isEqualTo(marginsAt(answer.tag()).get(account));
            }
        }
    }

    private void checkCensus(Census census, long position) {
        assertThat(census.tag().position()).isEqualTo(position);
        assertThat(byAccount(census.accounts())).isEqualTo(marginsAt(census.tag()));
    }

    private void checkCrossings(Crossings crossings) {
        Set<String> before = inShortfall((int) crossings.tag().epoch() - 1);
        Map<String, Margin> expected = new TreeMap<>(marginsAt(crossings.tag()));
        expected.entrySet().removeIf(entry -> entry.getValue().inShortfall() == before.contains(entry.getKey()));
        assertThat(byAccount(crossings.accounts())).isEqualTo(expected);
    }

    private Set<String> inShortfall(int epoch) {
        Map<String, Margin> margins = new TreeMap<>(model.marginsAt.get(model.epochPositions.get(epoch)));
        margins.values().removeIf(margin -> !margin.inShortfall());
        return margins.keySet();
    }

    private Map<String, Margin> marginsAt(Tag tag) {
        assertThat(model.epochPositions.stream()
                        .filter(at -> at <= tag.position())
                        .count())
                .isEqualTo(tag.epoch() + 1);
        return model.marginsAt.get((int) tag.position());
    }

    private static Map<String, Margin> byAccount(List<TaggedValuation> valuations) {
        Map<String, Margin> margins = new TreeMap<>();
        valuations.forEach(valuation -> margins.put(valuation.account(), valuation.margin()));
        assertThat(margins).hasSameSizeAs(valuations);
        return margins;
    }
}
