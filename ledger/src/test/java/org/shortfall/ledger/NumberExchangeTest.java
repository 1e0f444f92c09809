package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.stock;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.SAVED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.ledger.identity.NumberSearch;
import org.shortfall.model.CloseSource;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Slots;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Fork;
import org.shortfall.protocol.MergedNumbers;
import org.shortfall.protocol.Restoration;
import org.shortfall.protocol.SavedNumbers;
import org.shortfall.protocol.SharedNumbers;
import org.shortfall.protocol.TakenNumbers;

/** Three shards, with the test as their courier. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class NumberExchangeTest {
    private static final int SHARDS = 3;

    private final Rig[] rigs = new Rig[SHARDS + 1];

    private final boolean mergesMessages;

    NumberExchangeTest(boolean mergesMessages) {
        this.mergesMessages = mergesMessages;
        startShards(Version.CURRENT);
    }

    private void startShards(Version version) {
        for (int shard = 1; shard <= SHARDS; shard++) {
            rigs[shard] = Rig.restored(shard, new Rig(1, 1, Version.V4).snapshot().chunks, 1, 1);
            rigs[shard].apply(new Activation(version));
            rigs[shard].apply(SharedNumbers.none(shard, SHARDS));
            rigs[shard].apply(stock("X", 1), account("A", 0), account("B", 0));
        }
    }

    @Test
    void aNumberThatAnotherShardHasSavedIsAConflict() {
        assertThat(save(1, 5, "A")).isEqualTo(SAVED);
        rigs[1].apply(cash(6, "A", 1, "USD"));
        exchangeAll();
        assertThat(save(2, 5, "B")).isEqualTo(CONFLICT);
        assertThat(rigs[3].apply(cash(6, "B", 1, "USD")).outcomes()).containsExactly(CONFLICT);
        assertThat(save(1, 5, "A")).isEqualTo(DUPLICATE);
        assertThat(causes(1, "A")).isEmpty();
    }

    @Test
    void twoThatSaveItAtOnceBothFlagTheirAccountsUnderANewTag() {
        save(1, 5, "A");
        save(2, 5, "B");
        long before = rigs[1].ledger.applied().position();
        exchangeAll();
        assertThat(causes(1, "A")).containsExactly(Reason.Cause.BOOKED_TWICE);
        assertThat(causes(2, "B")).containsExactly(Reason.Cause.BOOKED_TWICE);
        assertThat(causes(1, "B")).isEmpty();
        assertThat(rigs[1].ledger.applied().position()).isEqualTo(before + 1);
    }

    @Test
    void closingTheSourceMeanwhileHidesNothing() {
        save(1, 5, "A");
        save(2, 5, "B");
        save(2, 6, "A");
        rigs[1].apply(new CloseSource("venue"));
        rigs[2].apply(new CloseSource("venue"));
        exchangeAll();
        assertThat(causes(1, "A")).containsExactly(Reason.Cause.BOOKED_TWICE);
        assertThat(causes(2, "B")).containsExactly(Reason.Cause.BOOKED_TWICE);
        assertThat(causes(2, "A")).isEmpty();
    }

    @Test
    void aSettledRangeThatComesFirstFlagsNobody() {
        save(1, 5, "A");
        save(2, 6, "B");
        rigs[2].apply(new SettledRange("venue", 5, 6));
        exchangeAll();
        assertThat(causes(2, "B")).isEmpty();
    }

    @Test
    void aShardThatWasDownGetsAllThatWasSavedMeanwhile() {
        save(2, 7, "B");
        for (long from = 0; from < 3L * SharedNumbers.MOST_ROWS; from += 4096) {
            rigs[1].apply(Inputs.fills(LongStream.range(from, from + 4096)
                    .mapToObj(n -> fill(n, "A", "X", 1, 1))
                    .toList()));
        }
        restart(1);
        exchangeAll();
        assertThat(causes(1, "A")).containsExactly(Reason.Cause.BOOKED_TWICE);
        assertThat(save(3, 3L * SharedNumbers.MOST_ROWS - 1, "B")).isEqualTo(CONFLICT);
        assertThat(message(1, 2, 0).numbers()).isEmpty();
    }

    @Test
    void aShardThatLostNumbersInARecoveryIsHeardAgain() {
        Rig backup = Rig.restored(1, rigs[1].snapshot().chunks, 1, 1);
        save(1, 5, "A");
        exchangeAll();
        rigs[1] = backup;
        backup.ledger.apply(Rig.bytes(new EntryTime(1_000_000_000L)));
        backup.apply(new Restoration(1));
        save(1, 6, "A");
        exchangeAll();
        assertThat(save(2, 6, "B")).isEqualTo(CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItIsThoughALostRecoverysClockWasFast(boolean isBackupOfThatRecovery) {
        exchangeAll();
        Rig backup = Rig.restored(1, rigs[1].snapshot().chunks, 1, 1);
        rigs[1].ledger.apply(Rig.bytes(new EntryTime(3_601_000_000_000L)));
        rigs[1].apply(new Restoration(3_601));
        if (isBackupOfThatRecovery) {
            backup = Rig.restored(1, rigs[1].snapshot().chunks, 1, 1);
        }
        save(1, 5, "A");
        SharedNumbers late = message(1, 2, 0);
        exchangeAll();
        recover(1, backup);

        for (long number = 6; number < 9; number++) {
            save(1, number, "A");
            carry(2, 1);
            exchangeAll();
            assertThat(save(2, number, "B")).isEqualTo(CONFLICT);
            assertThat(message(1, 2, 0).numbers()).isEmpty();
            rigs[2].apply(late);
            restart(1);
            restart(2);
        }
        assertThat(causes(1, "A")).doesNotContain(Reason.Cause.BOOKED_TWICE);
        assertThat(causes(2, "A")).isEmpty();
    }

    @Test
    void aRecoveredShardGetsBackWhatItHadHeardOnceItsOwnLostFillsAreSaved() {
        exchangeAll();
        TakenNumbers late = page(1, TakenNumbers.Cursor.START, 0);
        Rig backup = Rig.restored(2, rigs[2].snapshot().chunks, 1, 1);
        save(1, 5, "A");
        save(2, 6, "B");
        exchangeAll();
        recover(2, backup);
        exchangeAll();
        assertThat(save(2, 6, "B")).isEqualTo(SAVED);

        rigs[2].apply(new GapDismissal(GapDismissal.RECOVERY, "ann", "sent again"));
        rigs[2].dismissUnverified();
        rigs[2].apply(late);
        restart(2);
        exchangeAll();

        assertThat(causes(2, "B")).isEmpty();
        assertThat(save(2, 6, "B")).isEqualTo(DUPLICATE);
        assertThat(save(2, 5, "B")).isEqualTo(CONFLICT);
    }

    @Test
    void aNumberThatIsUsedAgainDuringARecoveryIsNoticed() {
        Rig backup = Rig.restored(2, rigs[2].snapshot().chunks, 1, 1);
        save(1, 5, "A");
        exchangeAll();
        recover(2, backup);
        exchangeAll();
        save(2, 5, "B");
        rigs[2].apply(new GapDismissal(GapDismissal.RECOVERY, "ann", "sent again"));
        exchangeAll();

        assertThat(causes(2, "B")).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneFromBeforeVersion5WhicheverShardCopiesFirst(boolean otherCopiesFirst) {
        rigs[1] = new Rig(1, 1, Version.V4);
        rigs[1].apply(stock("X", 1), account("A", 0));
        save(1, 5, "A");
        rigs[1].apply(new Activation(Version.V5));
        rigs[1].apply(SharedNumbers.none(1, SHARDS));
        save(2, 5, "B");
        save(2, 6, "A");
        rigs[1].apply(new SettledRange("venue", 5, 6));
        if (otherCopiesFirst) {
            carry(1, 2);
            restart(2);
        }
        carry(2, 1);

        assertThat(causes(2, "B")).containsExactly(Reason.Cause.BOOKED_TWICE);
        assertThat(causes(2, "A")).isEmpty();
    }

    @Test
    void underVersion5ALostFillThatAChildHasFromItsParentFlagsNobody() {
        startShards(Version.V5);
        save(2, 5, "A");

        saveAfterALostFork();

        assertThat(causes(1, "A")).isEmpty();
    }

    /** The child's original can't be told from another fill with that number, so the flag is false, and is accepted. */
    @Test
    void aLostFillThatAChildHasFromItsParentIsFlaggedWhenItIsSentAgain() {
        save(2, 5, "A");

        saveAfterALostFork();

        assertThat(causes(1, "A")).containsExactly(Reason.Cause.BOOKED_TWICE);
    }

    @Test
    @ExpectedToFail(
            value = "A child's copy of a lost fill's number passes for another fill",
            withExceptions = AssertionError.class)
    void aLostFillThatIsResentAfterARecoveryFromBeforeAReshardRaisesNoFlag() {
        save(2, 5, "A");

        saveAfterALostFork();

        assertThat(causes(1, "A")).isEmpty();
    }

    @Test
    void aNumberThatIsUsedAgainAfterALostForkIsNoticed() {
        save(2, 5, "B");
        saveAfterALostFork();

        assertThat(causes(1, "A")).isNotEmpty();
    }

    private void saveAfterALostFork() {
        recover(1, rigs[1]);
        rigs[1].apply(new Fork(
                2,
                1,
                List.of(2),
                IntStream.range(0, Slots.COUNT)
                        .mapToObj(slot -> slot == Slots.of("B") ? 2 : 1)
                        .toList()));
        assertThat(save(1, 5, "A")).isEqualTo(SAVED);
        restart(1);
        carry(1, 2);
    }

    @Test
    void numbersFromBeforeVersion5AreCopiedInPages() {
        rigs[1] = new Rig(1, 1, Version.V4);
        rigs[1].apply(stock("X", 1), account("A", 0));
        long count = 2L * TakenNumbers.MOST_RUNS + 4096;
        for (long from = 0; from < count; from += 4096) {
            rigs[1].apply(Inputs.fills(LongStream.range(from, from + 4096)
                    .mapToObj(n -> fill(3 * n, "A", "X", 1, 1))
                    .toList()));
        }
        rigs[1].apply(
                new SettledRange("venue", 1000, 2000),
                new SettledRange("venue", Long.MAX_VALUE - 9, Long.MAX_VALUE - 1));
        rigs[1].apply(new Activation(Version.V5));
        exchangeAll();

        List<Long> numbers = LongStream.concat(
                        LongStream.range(0, 3 * count).filter(n -> n % 97 == 0),
                        LongStream.of(3 * count - 3, Long.MAX_VALUE - 1))
                .boxed()
                .toList();
        assertThat(rigs[2].apply(Inputs.fills(numbers.stream()
                                .map(n -> fill(n, "B", "X", 1, 1))
                                .toList()))
                        .outcomes())
                .isEqualTo(numbers.stream()
                        .map(n -> n % 3 == 0 || (n >= 1000 && n <= 2000) || n > 3 * count ? CONFLICT : SAVED)
                        .toList());
    }

    @Test
    void aRangeThatWasSettledBeforeALossBarsNoLostFill() {
        rigs[2].apply(new Restoration(1));
        rigs[2].apply(new SettledRange("venue", 1, 100));
        assertThat(save(2, 5, "B")).isEqualTo(SAVED);
    }

    @Test
    void aParentThatForksAgainInARecoveryHearsItsChild() {
        rigs[1].ledger.apply(Rig.bytes(new EntryTime(1_000_000_000L)));
        rigs[1].apply(new Restoration(1));
        Fork fork = new Fork(
                2,
                1,
                List.of(2),
                IntStream.range(0, Slots.COUNT)
                        .mapToObj(slot -> slot == Slots.of("B") ? 2 : 1)
                        .toList());
        rigs[1].apply(fork);
        save(2, 5, "B");
        exchangeAll();
        assertThat(save(1, 5, "A")).isEqualTo(CONFLICT);
    }

    /** Messages come late, twice and out of order, and shards restart. */
    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,false", "4,false", "1,true", "2,true", "3,true", "4,true"})
    void exactlyThoseThatShareANumberAreFlagged(int seed, boolean areMerged) {
        record Saved(int shard, String account) {}
        record Letter(int to, SharedNumbers message) {}
        Random random = new Random(seed);
        Map<Long, List<Saved>> byNumber = new HashMap<>();
        List<Letter> post = new ArrayList<>();
        for (int step = 0; step < 400; step++) {
            int shard = 1 + random.nextInt(SHARDS);
            long number = step / 8L + random.nextInt(3);
            String account = "N" + step;
            rigs[shard].apply(account(account, 0));
            if (save(shard, number, account) == SAVED) {
                byNumber.computeIfAbsent(number, _ -> new ArrayList<>()).add(new Saved(shard, account));
            }
            int to = 1 + (shard + random.nextInt(SHARDS - 1)) % SHARDS;
            post.add(new Letter(to, message(shard, to, 0)));
            Letter letter = post.get(Math.max(0, post.size() - 1 - random.nextInt(4)));
            List<SharedNumbers> recent = post.subList(Math.max(0, post.size() - 8), post.size()).stream()
                    .filter(each -> each.to == letter.to)
                    .map(Letter::message)
                    .toList();
            rigs[letter.to].apply(areMerged ? MergedNumbers.of(recent) : letter.message);
            if (step % 50 == 0) {
                restart(shard);
            }
        }
        exchangeAll();
        assertThat(byNumber.values()).anyMatch(all -> all.size() > 1).anyMatch(all -> all.size() == 1);
        byNumber.values()
                .forEach(all -> all.forEach(
                        saved -> assertThat(causes(saved.shard, saved.account).contains(Reason.Cause.BOOKED_TWICE))
                                .isEqualTo(all.size() > 1)));
    }

    private void restart(int shard) {
        Rig.Saved saved = rigs[shard].snapshot();
        rigs[shard] = Rig.restored(shard, saved.chunks, 1, 1);
        assertThat(rigs[shard].snapshot().hash).isEqualTo(saved.hash);
    }

    private void exchangeAll() {
        for (int round = 0; round < 2; round++) {
            for (int from = 1; from <= SHARDS; from++) {
                for (int step = 1; step < SHARDS; step++) {
                    carry(from, 1 + (from + step - 1) % SHARDS);
                }
            }
        }
    }

    private void carry(int from, int to) {
        SharedNumbers message;
        long taken = 0;
        do {
            message = message(from, to, taken);
            check(from, to, message);
            if (mergesMessages && message.numbers().length > 0) {
                rigs[to].apply(MergedNumbers.of(List.of(message)));
                taken = message.sender().end();
            } else {
                taken = rigs[to].apply(message).number();
            }
        } while (message.isFull());
        OptionalInt recoveries = rigs[to].await(
                done -> rigs[to].ledger.withExchange(exchange -> done.accept(exchange.wantsSetOf(from))));
        for (TakenNumbers.Cursor next = TakenNumbers.Cursor.START; next != null && recoveries.isPresent(); ) {
            TakenNumbers page = page(from, next, recoveries.getAsInt());
            rigs[to].apply(page);
            next = page.next();
        }
    }

    private void check(int from, int to, SharedNumbers message) {
        boolean isUnchecked = rigs[from].await(
                done -> rigs[from].ledger.withExchange(exchange -> done.accept(exchange.isUnchecked(to, message))));
        if (isUnchecked) {
            NumberSearch search = rigs[to].await(done -> rigs[to].ledger.withExchange(exchange ->
                    done.accept(exchange.search(IntStream.range(0, message.numbers().length)
                            .mapToObj(message::id)
                            .toList()))));
            SavedNumbers twice = search.finish(List.of());
            if (!twice.numbers().isEmpty()) {
                rigs[from].apply(twice);
            }
        }
    }

    private TakenNumbers page(int of, TakenNumbers.Cursor start, int recoveries) {
        return rigs[of].await(
                done -> rigs[of].ledger.withExchange(exchange -> done.accept(exchange.page(start, recoveries))));
    }

    private void recover(int shard, Rig backup) {
        rigs[shard] = backup;
        backup.ledger.apply(Rig.bytes(new EntryTime(1_000_000_000L)));
        backup.apply(new Restoration(1));
    }

    private SharedNumbers message(int from, int to, long taken) {
        return rigs[from].await(done ->
                rigs[from].ledger.withExchange(exchange -> done.accept(exchange.messageFor(to, SHARDS, taken))));
    }

    private Outcome save(int shard, long number, String account) {
        return rigs[shard]
                .apply(Inputs.fills(List.of(fill(number, account, "X", 1, 1))))
                .outcomes()
                .getFirst();
    }

    private List<Reason.Cause> causes(int shard, String account) {
        return rigs[shard].margin(account).reasons().stream().map(Reason::cause).toList();
    }
}
