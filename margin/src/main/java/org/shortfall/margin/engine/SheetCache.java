package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.shortfall.margin.accounts.AccountStore;
import org.shortfall.margin.accounts.Pass;
import org.shortfall.margin.accounts.Passes;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.margin.sheet.MarketChanges;
import org.shortfall.margin.sheet.MarketDelta;
import org.shortfall.margin.sheet.Progress;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.margin.sheet.Team;
import org.shortfall.model.PackedMargins;

/**
 * Connects a book to its {@link Engine} and to its team's {@link Sheet}. A change of the market reaches the book's own {@link Instruments} at
 * once, and the sheet in the next round. A book that has a sheet to itself runs that round as soon as it is asked for a value.
 */
final class SheetCache implements MarginCache {
    private final Instruments instruments;
    private final AccountStore accounts;
    private final Passes passes;
    private final MarketChanges changes = new MarketChanges();
    private final Team.Member member;
    private final boolean isAlone;
    private Engine engine;
    private TermChanges termChanges;
    private Surveys surveys;
    private boolean isInRound;

    SheetCache(Instruments instruments, AccountStore accounts, Passes passes, Team team, Runnable wake) {
        this.instruments = instruments;
        this.accounts = accounts;
        this.passes = passes;
        use(new Engine(instruments, accounts, team.sheet()));
        member = team.join(instruments, changes, () -> engine.nets.revaluation(), wake);
        isAlone = team.sheet().threads() == 1;
    }

    private void use(Engine empty) {
        engine = empty;
        termChanges = new TermChanges(empty);
        surveys = new Surveys(accounts, instruments, empty, passes);
    }

    @Override
    public void discard() {
        use(engine.afresh());
        changes.versionOrDateChanged();
        engine.marketChanged();
    }

    @Override
    public void accountReplaced(int account) {
        engine.forget(account);
    }

    @Override
    public void accountRemoved(int account) {
        engine.remove(account);
    }

    @Override
    public void houseMultiplierChanged(int account) {
        engine.houseMultiplierChanged(account);
    }

    @Override
    public void incompleteChanged(int account) {
        engine.incompleteChanged(account);
    }

    @Override
    public void lotChanged(int account, int instrument, long millionths) {
        engine.lotChanged(account, instrument, millionths);
    }

    @Override
    public void lotChanged(int account, int instrument, BigDecimal change) {
        engine.lotChanged(account, instrument, change);
    }

    @Override
    public void cashMoved(int account, int currency, long whole, long part) {
        engine.cashMoved(account, currency, whole, part);
    }

    @Override
    public void cashMoved(int account, int currency, BigDecimal amount) {
        engine.cashMoved(account, currency, amount);
    }

    @Override
    public void fillAll(long[] rows, int from, int to, AnyFill anyFill) {
        engine.fillBatch().book(rows, from, to, anyFill);
    }

    @Override
    public void setDate(int day) {
        termChanges.beforeDate(day);
        instruments.setToday(day);
        changes.versionOrDateChanged();
        engine.marketChanged();
    }

    @Override
    public void setTerms(int instrument, Terms terms) {
        termChanges.beforeTerms(instrument, terms);
        instruments.define(instrument, terms);
        changes.termsChanged(instrument);
        engine.marketChanged();
    }

    /** Only version 1 uses these, and it is valued without the sheet. */
    @Override
    public void setScenarios(int instrument, List<Long> gains) {
        instruments.setScenarios(instrument, gains);
    }

    @Override
    public void setOverridden(int instrument, boolean overridden) {
        termChanges.beforeOverride(instrument);
        instruments.setOverridden(instrument, overridden);
        changes.termsChanged(instrument);
        engine.marketChanged();
    }

    @Override
    public void setVectors(int[] options, RiskVector[] vectors) {
        instruments.setVectors(options, vectors);
        for (int option : options) {
            changes.vectorChanged(option);
        }
        if (isAheadOfSheet()) {
            engine.marketChanged();
        }
    }

    @Override
    public void setMarks(int[] changed, long[] marks, int count) {
        instruments.checkDefined(changed, count);
        for (int i = 0; i < count; i++) {
            if (marks[i] != instruments.mark(changed[i])) {
                instruments.setMark(changed[i], marks[i]);
                changes.markChanged(changed[i]);
            }
        }
        if (isAheadOfSheet()) {
            engine.marketChanged();
        }
    }

    /** Reads show the old marks until the round is done, so the book's own market takes the epoch only then. */
    @Override
    public Progress reprice(MarketDelta delta, int mostTasks) {
        if (!isInRound) {
            instruments.checkDefined(delta.instruments(), delta.instruments().length);
            isInRound = true;
            engine.beforeRound();
            member.arrive(delta);
        }
        Progress progress = member.work(mostTasks);
        if (progress == Progress.DONE) {
            instruments.apply(delta);
            isInRound = false;
            changes.clear();
            engine.afterRound(member.scope());
            member.helpOthers();
        }
        return progress;
    }

    @Override
    public boolean isRepricing() {
        return isInRound;
    }

    @Override
    public boolean isAheadOfSheet() {
        return !changes.isEmpty();
    }

    private void updateSheetIfAlone() {
        if (isAlone && isAheadOfSheet() && !isInRound) {
            var _ = reprice(MarketDelta.NONE, Integer.MAX_VALUE);
        }
    }

    @Override
    public void forEachUser(int instrument, PositionVisitor visitor) {
        engine.forEachUser(instrument, visitor);
    }

    @Override
    public Valuation value(int account) {
        updateSheetIfAlone();
        return engine.value(account);
    }

    @Override
    public List<Breakdown.Currency> totals(int account) {
        updateSheetIfAlone();
        return engine.totals(account);
    }

    @Override
    public void valueAll(int[] valued, int count, PackedMargins into) {
        updateSheetIfAlone();
        engine.valueAll(valued, count, into);
    }

    @Override
    public boolean isQuickToValue(int account) {
        return !isAheadOfSheet() && engine.isQuickToValue(account);
    }

    @Override
    public void prepare() {
        updateSheetIfAlone();
        engine.followAllIfMostAreNew();
    }

    @Override
    public Pass sweep(Book.Listener crossed) {
        updateSheetIfAlone();
        return surveys.sweep(crossed);
    }

    @Override
    public boolean wasInShortfall(int account) {
        return engine.wasInShortfall(account);
    }

    @Override
    public Pass valueEach(BitSet chosen, Book.Listener listener) {
        updateSheetIfAlone();
        return surveys.valueFromCopy(chosen, listener);
    }

    @Override
    public Pass valueShortfalls(Book.Listener listener, boolean withStale) {
        updateSheetIfAlone();
        return surveys.valueShortfalls(listener, withStale);
    }

    @Override
    public Pass findHolders(long feeds, HolderListener listener) {
        updateSheetIfAlone();
        return surveys.findHolders(feeds, listener);
    }

    /** The sorts of family in which a net is too large for longs, as of the last value. */
    Set<String> sortsSetAside() {
        return engine.sortsSetAside();
    }
}
