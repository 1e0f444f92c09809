package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import org.shortfall.margin.accounts.AccountStore;
import org.shortfall.margin.accounts.Pass;
import org.shortfall.margin.accounts.Passes;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.model.PackedMargins;

/**
 * The plainest second engine. It keeps no values, and asks {@link Reference} for each. It does a pass's whole work as the pass starts.
 * It has no {@link Engine}, and so shows that a {@link Book} needs none.
 */
final class ReferenceCache implements MarginCache {
    private final Instruments instruments;
    private final AccountStore accounts;
    private final Passes passes;
    private final BitSet inShortfall = new BitSet();

    ReferenceCache(Instruments instruments, AccountStore accounts, Passes passes) {
        this.instruments = instruments;
        this.accounts = accounts;
        this.passes = passes;
    }

    @Override
    public void discard() {}

    @Override
    public void accountReplaced(int account) {}

    @Override
    public void accountRemoved(int account) {
        inShortfall.clear(account);
    }

    @Override
    public void houseMultiplierChanged(int account) {}

    @Override
    public void incompleteChanged(int account) {}

    @Override
    public void lotChanged(int account, int instrument, long millionths) {}

    @Override
    public void lotChanged(int account, int instrument, BigDecimal change) {}

    @Override
    public void cashMoved(int account, int currency, long whole, long part) {}

    @Override
    public void cashMoved(int account, int currency, BigDecimal amount) {}

    @Override
    public void setDate(int day) {
        instruments.setToday(day);
    }

    @Override
    public void setTerms(int instrument, Terms terms) {
        instruments.define(instrument, terms);
    }

    @Override
    public void setScenarios(int instrument, List<Long> gains) {
        instruments.setScenarios(instrument, gains);
    }

    @Override
    public void setOverridden(int instrument, boolean overridden) {
        instruments.setOverridden(instrument, overridden);
    }

    @Override
    public void setVectors(int[] options, RiskVector[] vectors) {
        instruments.setVectors(options, vectors);
    }

    @Override
    public void setMarks(int[] changed, long[] marks, int count) {
        for (int i = 0; i < count; i++) {
            instruments.setMark(changed[i], marks[i]);
        }
    }

    @Override
    public void forEachUser(int instrument, PositionVisitor visitor) {}

    @Override
    public Valuation value(int account) {
        return Reference.value(
                accounts.get(account).holdings().withDoubts(instruments.doubts.ofAccount(account)), instruments);
    }

    @Override
    public List<Breakdown.Currency> totals(int account) {
        return Reference.explain(accounts.get(account).holdings(), instruments).currencies();
    }

    @Override
    public void valueAll(int[] valued, int count, PackedMargins into) {
        for (int row = 0; row < count; row++) {
            Valuation valuation = value(valued[row]);
            into.set(row, valuation.margin());
            into.setStaleReasons(row, valuation.staleReasons());
            into.setNote(row, 0, valuation.feedMask());
        }
    }

    @Override
    public Pass sweep(Book.Listener crossed) {
        Pass done = valueEach(accounts.defined(), (account, valuation) -> {
            boolean isFlagNew = instruments.doubts.noteSwept(
                    account, !valuation.margin().reasons().isEmpty());
            crossed.staleMarksInUse(valuation.staleDoubts());
            crossed.feedsInUse(valuation.feedMask());
            if (valuation.margin().inShortfall() != inShortfall.get(account)) {
                inShortfall.flip(account);
                crossed.valued(account, valuation);
            } else if (isFlagNew) {
                crossed.flagged(account, valuation);
            }
        });
        crossed.incomplete(instruments.doubts.countIncomplete(accounts.defined()));
        return done;
    }

    @Override
    public boolean wasInShortfall(int account) {
        return inShortfall.get(account);
    }

    @Override
    public Pass valueEach(BitSet chosen, Book.Listener listener) {
        chosen.stream().forEach(account -> listener.valued(account, value(account)));
        return passes.begin(new BitSet(), new BitSet(), false, _ -> 0);
    }

    @Override
    public Pass valueShortfalls(Book.Listener listener, boolean withStale) {
        return valueEach(accounts.defined(), Surveys.onlyShortfalls(listener, withStale));
    }

    @Override
    public Pass findHolders(long feeds, HolderListener listener) {
        throw new UnsupportedOperationException("a random day never asks");
    }
}
