package org.shortfall.margin.accounts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Accrual;
import org.shortfall.model.Method;
import org.shortfall.model.Reason;

class FrozenAccountTest {
    @SuppressWarnings("ArrayRecordComponent")
    private record Moment(FrozenAccount frozen, byte[] bytes) {}

    @Test
    void isWrittenAsItWasWhateverHappensLater() {
        for (int seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            AccountState account = new AccountState(Method.PORTFOLIO);
            List<Moment> unwritten = new ArrayList<>();
            for (int step = 0; step < 20_000; step++) {
                change(account, 1 + 20 * seed, random);
                if (random.nextInt(200) == 0) {
                    unwritten.add(new Moment(new FrozenAccount(account), new AccountCodec().write(account)));
                } else if (!unwritten.isEmpty() && random.nextInt(100) == 0) {
                    Moment moment = unwritten.remove(random.nextInt(unwritten.size()));
                    assertThat(FrozenAccount.writer().apply(moment.frozen()))
                            .as("seed %d", seed)
                            .isEqualTo(moment.bytes());
                }
            }
        }
    }

    /** Nothing but the changes looks at the frozen account, so its trades stay noted for as long as they may. */
    @Test
    void losesNoTradeMadeWhileItWasFrozen() {
        for (int seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            AccountState account = new AccountState(Method.RULES);
            AccountState neverFrozen = new AccountState(Method.RULES);
            for (int round = 0; round < 50; round++) {
                Moment moment = new Moment(new FrozenAccount(account), new AccountCodec().write(neverFrozen));
                changeAlike(account, neverFrozen, 1 + 20 * seed, random);
                assertThat(FrozenAccount.writer().apply(moment.frozen())).isEqualTo(moment.bytes());
                changeAlike(account, neverFrozen, 1 + 20 * seed, random);
            }
            assertThat(new AccountCodec().write(account)).isEqualTo(new AccountCodec().write(neverFrozen));
        }
    }

    /** The collector may have to copy one for every account, in the pause after a snapshot has begun. */
    @Test
    void takesFewBytesHoweverMuchHistoryTheAccountHas() {
        AccountState account = new AccountState(Method.RULES);
        for (int instrument = 0; instrument < 100; instrument++) {
            account.lots.open(instrument, 0, 1);
            account.provenanceToChange().carriedAtToChange().put(new Provenance.Key(instrument, 0), 1L);
        }
        new FrozenAccount(account).discard();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        new FrozenAccount(account).discard();

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(400);
    }

    @Test
    void cannotBeWrittenTwice() {
        FrozenAccount frozen = new FrozenAccount(new AccountState(Method.RULES));
        var _ = FrozenAccount.writer().apply(frozen);
        assertThatIllegalStateException()
                .isThrownBy(() -> FrozenAccount.writer().apply(frozen));
    }

    private static void changeAlike(AccountState one, AccountState other, int instruments, SplittableRandom random) {
        for (int left = random.nextInt(1 << random.nextInt(8)); left > 0; left--) {
            long seed = random.nextLong();
            change(one, instruments, new SplittableRandom(seed));
            change(other, instruments, new SplittableRandom(seed));
        }
    }

    private static void change(AccountState account, int instruments, SplittableRandom random) {
        int instrument = random.nextInt(instruments);
        int book = random.nextInt(2);
        switch (random.nextInt(100)) {
            case 0 -> account.lots.open(instrument, book, 1);
            case 1 ->
                account.lots.set(instrument, book, false, BigDecimal.valueOf(random.nextLong(), random.nextInt(-3, 7)));
            case 2 -> account.cash(random.nextBoolean() ? Terms.USD : book).add(random.nextInt());
            case 3 ->
                account.provenanceToChange()
                        .pastLots
                        .put(new PastLot(instrument, book, 0, BigDecimal.valueOf(random.nextInt(3))));
            case 4 -> account.incomplete = random.nextBoolean();
            case 5 ->
                account.provenanceToChange()
                        .carriedAtToChange()
                        .put(new Provenance.Key(instrument, book), random.nextLong(100));
            case 6 ->
                account.provenanceToChange()
                        .settledToChange()
                        .put(new Provenance.Key(instrument, book), BigDecimal.valueOf(random.nextInt(9)));
            case 7 ->
                account.provenanceToChange()
                        .accrualsToChange()
                        .put(new Accrual(book, instrument), BigDecimal.valueOf(random.nextInt(9)));
            case 8 -> account.provenanceToChange().openings.add(instrument, book, random.nextInt(9));
            case 9 -> account.tiesToChange().add(new Tie(instrument, Reason.Cause.LATE_SPLIT));
            default -> account.lots.add(instrument, book, random.nextInt(-1, 2));
        }
    }
}
