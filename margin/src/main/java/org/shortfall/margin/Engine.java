package org.shortfall.margin;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The derived half of a {@link Book}, which hears of each change to the facts. It starts to follow an account when
 * that is first valued. From then on a fill changes the account's totals by one position, and a mark by its holders'.
 */
final class Engine {
    private final Instruments instruments;
    private final Totals totals = new Totals();
    private final ByInstrument index;
    /** Accounts that a sweep cannot judge by one sleeve, as they have other currencies or are not followed. */
    private final BitSet irregular = new BitSet();

    private final BitSet withSetAside = new BitSet();
    private @Nullable Exposure[] exposures = new Exposure[0];

    private record Withdrawn(int account, int instrument, long quantity) {}

    Engine(Instruments instruments) {
        this.instruments = instruments;
        index = new ByInstrument(instruments, totals);
    }

    boolean follows(int account) {
        return exposures[account] != null;
    }

    /** The account is new, or must be built afresh. */
    void forget(int account) {
        if (account >= exposures.length) {
            exposures = Arrays.copyOf(exposures, 2 * account + 1);
        }
        Exposure exposure = exposures[account];
        if (exposure != null) {
            exposure.close();
        }
        exposures[account] = null;
        irregular.set(account);
    }

    void cashMoved(int account, int currency, long amount) {
        Exposure exposure = exposures[account];
        if (exposure != null) {
            exposure.addCash(currency, amount);
            noteIfIrregular(account, exposure);
        }
    }

    void cashMoved(int account, int currency, BigInteger amount) {
        Exposure exposure = exposures[account];
        if (exposure != null) {
            exposure.addCash(currency, amount);
            noteIfIrregular(account, exposure);
        }
    }

    /** The quantity may be {@link Lots#WIDE}. */
    void positionMoved(int account, int instrument, long quantity) {
        Exposure exposure = exposures[account];
        if (exposure != null) {
            exposure.add(instrument, quantity);
            noteIfIrregular(account, exposure);
        }
    }

    long touch(int[] accounts, int[] traded, int count) {
        long sum = 0;
        for (int step = 0; step < Exposure.TOUCH_STEPS; step++) {
            for (int i = 0; i < count; i++) {
                Exposure exposure = exposures[accounts[i]];
                sum += exposure == null ? 0 : exposure.touch(step, traded[i]);
            }
        }
        for (int i = 0; i < count; i++) {
            List<Long> scenarios = instruments.scenarios(traded[i]);
            sum += scenarios.isEmpty()
                    ? 0
                    : scenarios.getFirst() + scenarios.get(scenarios.size() / 2) + scenarios.getLast();
        }
        return sum;
    }

    void markMoved(int instrument) {
        index.markMoved(instrument);
    }

    void listed(int instrument) {
        index.reset(instrument);
    }

    /** Changes anything but a mark: takes out the positions that depend on the instrument, and puts them back after. */
    void relist(int instrument, Runnable change) {
        List<Withdrawn> withdrawn = positionsDependingOn(instrument);
        withdrawn.forEach(held -> positionMoved(held.account(), held.instrument(), -held.quantity()));
        change.run();
        index.reset(instrument);
        for (Withdrawn held : withdrawn) {
            if (instruments.isResolved(instrument)) {
                positionMoved(held.account(), held.instrument(), held.quantity());
            } else {
                forget(held.account());
            }
        }
    }

    /** Families may change with terms, so the accounts that have set one aside must be built afresh. */
    void forgetThoseWithFamiliesSetAside() {
        for (int account = withSetAside.nextSetBit(0); account >= 0; account = withSetAside.nextSetBit(account + 1)) {
            forget(account);
        }
        withSetAside.clear();
    }

    Valuation value(int account, AccountState state) {
        index.applyMarks();
        Exposure exposure = exposures[account];
        if (exposure == null) {
            exposure = exposures[account] = new Exposure(index, account, state);
            irregular.clear(account);
            noteIfIrregular(account, exposure);
        }
        return exposure.value();
    }

    /** Includes every account that is no longer on the side that it was, and few others. */
    BitSet doubtfulAccounts(IntPredicate wasInShortfall) {
        index.applyMarks();
        BitSet doubtful = (BitSet) irregular.clone();
        totals.addDoubtfulAccounts(wasInShortfall, doubtful);
        return doubtful;
    }

    /** A closer look at one of the {@link #doubtfulAccounts}, that is still much cheaper than a conversion. */
    boolean mayHaveLeft(int account, boolean shortfall) {
        Exposure exposure = exposures[account];
        return exposure == null || exposure.mayHaveLeft(shortfall);
    }

    private void noteIfIrregular(int account, Exposure exposure) {
        if (!exposure.isPlain()) {
            irregular.set(account);
            withSetAside.set(account, exposure.hasSetAside());
        }
    }

    private List<Withdrawn> positionsDependingOn(int instrument) {
        IntArrayList affected = instruments.optionsOn(instrument);
        if (instruments.terms(instrument).underlying() != instrument) {
            affected.addInt(instrument);
        }
        List<Withdrawn> found = new ArrayList<>();
        affected.intStream().filter(index::isHeld).forEach(held -> {
            Positions positions = index.positions(held);
            for (int slot = 0; slot < positions.end; slot++) {
                if (positions.quantity(slot) != 0) {
                    int account = totals.account(Positions.sleeveIn(positions.data[slot]));
                    found.add(new Withdrawn(account, held, positions.quantity(slot)));
                }
            }
        });
        return found;
    }
}
