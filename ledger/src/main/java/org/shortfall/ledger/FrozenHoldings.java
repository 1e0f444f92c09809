package org.shortfall.ledger;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.actions.PayDates;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.definitions.DatedNames;
import org.shortfall.ledger.backoffice.openings.Loads.Load;
import org.shortfall.ledger.backoffice.openings.UndatedOpenings;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Posting;
import org.shortfall.ledger.backoffice.statements.LaterPostings;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Shown;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.market.FrozenMarket;
import org.shortfall.ledger.market.JournalDays;
import org.shortfall.ledger.names.FormerNames;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.accounts.FrozenAccount;
import org.shortfall.margin.accounts.Pass;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.protocol.service.Inventory.Article;
import org.shortfall.protocol.service.Inventory.Use;

/**
 * Accounts frozen at one position, as for a snapshot, with what it takes to state them as of a cut-off. Making the
 * {@link #inventory} takes long, so do it away from the ledger's executors.
 */
public final class FrozenHoldings {
    /** A book can't drop an account, so the scratch one is replaced after this many. */
    private static final int ACCOUNTS_PER_SCRATCH = 256;

    /** New York's close in summer, in UTC. Earlier on its last day a contract may have expired, or may still have been live. */
    private static final long CLOSE_NS = Duration.ofHours(20).toNanos();

    /** Finds the later postings in a node's files, for a cut-off from which the shard no longer keeps them all. */
    @FunctionalInterface
    public interface Files {
        LaterPostings gather(Supplier<LaterPostings> empty, long position);
    }

    /** Replays a node's files across the mergers since a cut-off. It gives none that its history no longer reaches. */
    @FunctionalInterface
    public interface Replays {
        /** Earliest first. {@code mergers} is what {@link #mergersSince} gives at {@code position}. */
        List<MergerCrossing> acrossMergers(List<String> accounts, long cutOffNs, long mergers, long position);
    }

    private record Frozen(int id, FrozenAccount account) {}

    private record Written(int id, ByteBuffer bytes) {}

    private final Tag tag;
    private final long cutOffNs;
    private final NameTables names;
    private final int instrumentCount;
    private final int bookCount;
    private final BitSet chosen;
    private final FrozenMarket market;
    private final Map<Integer, Adjustment> adjustments;
    private final Map<Integer, Long> settledNs;
    private final Map<Integer, PaidDividends> dividends;

    private final PayDates payDates;

    /** Dividends that are payable after this are left out of cash. With no cut-off it is the present. */
    private final long paidByNs;

    private final ByAccount<Closed> cutOffs;
    private final ByAccount<Load> loads;
    private final ByAccount<UndatedOpenings.Known> openings;
    private final ByAccount<Shown> history;
    private final boolean keepsHistory;
    private final BitSet redefined;

    /** Names of merged stocks, under which a statement of this cut-off may have either the old shares or the new. */
    private final List<String> inUnknownShares;

    /** The stocks that have bought another share for share since the cut-off. No lot records which of the two it was in. */
    private final BitSet mixed = new BitSet();

    /** The stocks that those bought. */
    private final BitSet targets = new BitSet();

    /** The accounts that have held one, in which a hedge in the buyer may have left no lot at all. */
    private final Set<Integer> targetsHolders = ConcurrentHashMap.newKeySet();

    private final long mergers;

    /** The accounts that would be marked even if no merger had come. */
    private final Set<String> inexactAnyway = new HashSet<>();

    private final BitSet newAccounts;
    private final @Nullable Consumer<Consumer<Posting>> kept;
    private final Map<Integer, List<Reason>> doubts = new ConcurrentHashMap<>();
    private final Queue<Frozen> frozen = new ConcurrentLinkedQueue<>();

    /** On the apply thread. Null asks for every account. */
    FrozenHoldings(Sections state, @Nullable List<String> accounts, long cutOffNs) {
        this.cutOffNs = cutOffNs;
        tag = state.progress.tag();
        names = new NameTables(
                state.names.accounts(), state.names.instruments().frozen(), state.names.books(), state.names.sources());
        instrumentCount = names.instruments().size();
        bookCount = names.books().size();
        chosen = new BitSet();
        (accounts == null
                        ? IntStream.range(0, names.accounts().size())
                        : accounts.stream().mapToInt(names.accounts()::id))
                .filter(id -> id != Names.UNKNOWN && state.accounts.isDefined(id))
                .forEach(chosen::set);
        market = state.instruments.frozenMarket();
        adjustments = state.adjustments.all();
        settledNs = state.postings.settlementTimes();
        dividends = state.dividends.allPaid();

        payDates = state.dividends.payDates();
        paidByNs = cutOffNs == Long.MAX_VALUE ? state.postings.presentNs() : cutOffNs;
        cutOffs = state.cutOffs.copy();
        loads = state.loads.latest.copy();
        openings = state.undated.times.copy();
        history = state.history.accounts.copy();
        keepsHistory = state.history.isKept();
        redefined = state.postings.redefinedAfter(cutOffNs);
        inUnknownShares = names.instruments()
                .formerOwners
                .boughtSince(-1)
                .map(FormerNames.Former::spelling)
                .distinct()
                .filter(spelling -> new DatedNames(state).isInUnknownShares(spelling, cutOffNs))
                .map(names.instruments().spellings()::name)
                .toList();
        names.instruments()
                .formerOwners
                .boughtSince(-1)
                .filter(target -> target.isMerger() && isMergedWithNoRatio(state, target.instrument(), cutOffNs))
                .forEach(target -> targets.set(target.instrument()));
        targets.stream()
                .map(names.instruments()::survivor)
                .filter(buyer -> buyer != Names.UNKNOWN)
                .forEach(mixed::set);
        mergers = mergersSince(state, cutOffNs);
        newAccounts = state.newAccounts.copy();
        kept = state.postings.after(cutOffNs);
    }

    /** The inventory of a replay, whose one book has all these accounts. The replay must stand still until this returns. */
    public static Inventory ofReplay(Sections state, Book book, List<String> accounts, long cutOffNs, Files files) {
        FrozenHoldings taken = new FrozenHoldings(state, accounts, cutOffNs);
        taken.chosen.stream()
                .filter(book::hasAccount)
                .forEach(account -> taken.frozen.add(new Frozen(account, book.freeze(account))));
        return taken.inventory(files);
    }

    /** A count that rises with each join which has put two stocks' shares together since the cut-off. */
    public static long mergersSince(Sections state, long cutOffNs) {
        return state.names
                .instruments()
                .formerOwners
                .boughtSince(-1)
                .filter(name -> name.untilNs() > cutOffNs
                        || (name.isMerger() && isMergedWithNoRatio(state, name.instrument(), cutOffNs)))
                .count();
    }

    /** A merger that was in doubt has a time only under its buyer. */
    private static boolean isMergedWithNoRatio(Sections state, int target, long sinceNs) {
        long mergedNs = state.arrivals.absorbedNs(target);
        return (mergedNs == 0
                        ? state.arrivals.hasMergedSince(
                                state.names.instruments().survivor(target), sinceNs)
                        : mergedNs > sinceNs)
                && state.adjustments.of(target).conversions().stream()
                        .noneMatch(ratio -> ratio.effectiveNs() > sinceNs);
    }

    /** From the apply thread. {@code done} runs on the executor of the last worker to finish. */
    void start(Workers workers, Runnable done) {
        Runnable arrive = Workers.afterAll(2 * workers.all().size(), done);
        for (Worker worker : workers.all()) {
            worker.submit(tag, tag, false, book -> {
                targets.stream()
                        .flatMap(target -> book.possibleHolders(target).stream())
                        .forEach(targetsHolders::add);
                worker.value(book.valueShortfalls(new DoubtNoter()), arrive);
                Pass pass = book.visit(chosen::get, account -> frozen.add(new Frozen(account, book.freeze(account))));
                worker.value(pass, arrive);
            });
        }
    }

    private final class DoubtNoter implements Book.Listener {
        @Override
        public void valued(int account, Valuation value) {
            flagged(account, value);
        }

        @Override
        public void flagged(int account, Valuation value) {
            if (!value.margin().reasons().isEmpty()) {
                doubts.put(account, value.margin().reasons());
            }
        }
    }

    /** A merger can't be undone exactly, so the accounts that one has touched are put right by a replay. */
    public Inventory inventory(Files files, Replays replays) {
        Inventory undone = inventory(files);
        List<String> marked = mergers == 0
                ? List.of()
                : undone.accounts().stream()
                        .filter(UnmergedInventory::isMarked)
                        .map(Inventory.Packed::account)
                        .toList();
        return marked.isEmpty()
                ? undone
                : new UnmergedInventory(undone, replays.acrossMergers(marked, cutOffNs, mergers, tag.position()))
                        .mended(
                                inexactAnyway::contains,
                                id -> market.isListed(id)
                                        && !names.instruments().survives(id));
    }

    /** The same with no such replay, which leaves those accounts marked. */
    public Inventory inventory(Files files) {
        // Fills are slower while their accounts are frozen, so all are thawed first.
        Function<FrozenAccount, byte[]> writer = FrozenAccount.writer();
        List<Written> accounts = new ArrayList<>();
        for (Frozen one = frozen.poll(); one != null; one = frozen.poll()) {
            accounts.add(new Written(one.id, ByteBuffer.wrap(writer.apply(one.account))));
        }
        LaterPostings later = laterPostings(files);

        Inventory.Packer packer = new Inventory.Packer();
        List<Inventory.Packed> packed = new ArrayList<>();
        Book scratch = new Book();
        while (!accounts.isEmpty()) {
            Written account = accounts.removeLast();
            int copy = packed.size() % ACCOUNTS_PER_SCRATCH;
            scratch = copy == 0 ? new Book() : scratch;
            scratch.read(copy, account.bytes);
            later.undo(account.id, scratch, copy);
            later.undoAccruals(account.id, scratch, copy, payDates);
            if (!mixed.isEmpty()
                    && (targetsHolders.contains(account.id)
                            || scratch.holdings(copy).lots().stream().anyMatch(lot -> mixed.get(lot.instrument())))) {
                doubts.merge(
                        account.id,
                        List.of(Reason.of(Reason.Cause.INEXACT_PAST)),
                        (own, past) -> Reason.join(past, own));
            }
            if (later.isInexactApartFromMergers(account.id)) {
                inexactAnyway.add(names.accounts().name(account.id));
            }
            packed.add(pack(account.id, scratch, copy, packer, later));
        }
        return new Inventory(
                tag,
                Stream.concat(
                                IntStream.range(0, instrumentCount).mapToObj(id -> article(id, later)),
                                inUnknownShares.stream().map(name -> new Article(name, Use.MERGED, null, null)))
                        .toList(),
                IntStream.range(0, bookCount).mapToObj(names.books()::name).toList(),
                names.instruments().aliasesAt(cutOffNs),
                packed);
    }

    private LaterPostings laterPostings(Files files) {
        Supplier<LaterPostings> empty = () -> new LaterPostings(
                cutOffNs, chosen::get, market, adjustments, settledNs, dividends, redefined, names.instruments());
        if (kept == null) {
            return files.gather(empty, tag.position());
        }
        LaterPostings later = empty.get();
        kept.accept(later::add);
        return later;
    }

    private Inventory.Packed pack(int account, Book scratch, int copy, Inventory.Packer packer, LaterPostings later) {
        scratch.history().accruals(copy).forEach((accrual, amount) -> {
            BigDecimal unpaid = payDates.unpaidAt(accrual, amount, paidByNs);
            if (unpaid.signum() != 0) {
                scratch.addCash(copy, currencyIdOf(accrual.instrument()), unpaid.negate());
            }
        });
        Holdings holdings = scratch.holdings(copy);
        holdings.cash().forEach(packer::cash);
        for (Lot lot : holdings.lots()) {
            packer.position(lot.book(), lot.instrument(), lot.quantity(), carriedAt(scratch, copy, lot));
        }
        Closed closed = Objects.requireNonNullElse(cutOffs.get(account), Closed.NEVER);
        Load load = loads.get(account);
        UndatedOpenings.Known opening = openings.get(account);
        Shown shown = Objects.requireNonNullElse(history.get(account), Shown.NOTHING);
        return new Inventory.Packed(
                names.accounts().name(account),
                closed.tradesNs(),
                closed.halfAdjusted()
                        || (load != null && !load.ended())
                        || newAccounts.get(account)
                        || (opening != null && opening.isDoubted())
                        || (keepsHistory && (!shown.isReconciled() || shown.amendedNs() != 0))
                        || !scratch.noted().of(copy).isEmpty(),
                later.isInexact(account),
                later.amendmentsOf(account, names.books(), payDates),
                scratch.history().accruals(copy).entrySet().stream()
                        .filter(each -> payDates.isUnknownAt(each.getKey(), cutOffNs))
                        .map(each -> new Inventory.Accrued(
                                each.getKey(), currencyOf(each.getKey().instrument()), each.getValue()))
                        .toList(),
                packer.take(),
                doubts.get(account));
    }

    private int currencyIdOf(int instrument) {
        return market.listing(names.instruments().survivor(instrument)).terms().currency();
    }

    private String currencyOf(int instrument) {
        int currency = currencyIdOf(instrument);
        return currency == Terms.USD
                ? Instrument.BASE_CURRENCY
                : names.instruments().name(currency);
    }

    /**
     * The price at which a future is carried: the last stated one, or else its opening price. The mark is not used, so
     * that positions and cash which are exported at different moments still agree with each other.
     */
    private @Nullable Long carriedAt(Book scratch, int copy, Lot lot) {
        if (market.listing(lot.instrument()).terms().kind() != Kind.FUTURE) {
            return null;
        }
        Long stated = scratch.history().carriedAt(copy, lot.book(), lot.instrument());
        return stated != null
                ? stated
                : adjustments
                        .getOrDefault(lot.instrument(), Adjustment.NONE)
                        .termsAt(cutOffNs, market.entry(lot.instrument()).terms())
                        .price();
    }

    /** Empty for an option whose symbol was still another's then. */
    private String nameAtCutOff(int id) {
        String name = names.instruments().nameAt(id, cutOffNs);
        return names.instruments().survivor(names.instruments().idAt(name, cutOffNs)) == id ? name : "";
    }

    /** A settlement is dated by its arrival, which is often the morning after a statement that has it. */
    private Use useOfHeld(int id, Terms terms) {
        Settlement settlement = adjustments.getOrDefault(id, Adjustment.NONE).settlement();
        if (terms.expiryDay() == Terms.NO_EXPIRY) {
            return settlement == null && !hasSettledUnderlying(terms) ? Use.HELD : Use.ENDING;
        } else if (terms.expiryDay() > JournalDays.dayAt(cutOffNs)) {
            return mayHaveEndedEarly(id, terms, settlement) ? Use.ENDING : Use.HELD;
        } else if (settlement != null) {
            boolean hadClosed = cutOffNs - terms.expiryDay() * Times.NS_PER_DAY >= CLOSE_NS;
            // One that has paid nothing leaves the same cash either way.
            return !settlement.awaitsDeliveries()
                            && (hadClosed
                                    || (settlement.price() == 0 && terms.kind().isOption()))
                    ? Use.EXPIRED
                    : Use.ENDING;
        }
        // No mark says what it will pay: its underlying has moved on since, and a final price is not the last tick.
        return Use.ENDING;
    }

    /**
     * An option ends with its underlying, any contract may be settled a day early, and some markets close before the journal's day
     * begins. One that paid nothing leaves the same cash.
     */
    private boolean mayHaveEndedEarly(int id, Terms terms, @Nullable Settlement settlement) {
        if (settlement != null
                && settlement.price() == 0
                && terms.kind().isOption()
                && !settlement.awaitsDeliveries()) {
            return false;
        }
        return settledNs.getOrDefault(id, Long.MAX_VALUE) < JournalDays.startNs(terms.expiryDay())
                || cutOffNs >= terms.expiryDay() * Times.NS_PER_DAY
                || hasSettledUnderlying(terms);
    }

    private boolean hasSettledUnderlying(Terms terms) {
        return terms.kind().isOption()
                && adjustments.getOrDefault(terms.underlying(), Adjustment.NONE).settlement() != null;
    }

    private Article article(int id, LaterPostings later) {
        // No statement can name an id that is only another's alias, or was merged into another.
        String name = names.instruments().survives(id) ? nameAtCutOff(id) : "";
        if (!market.isListed(id)) {
            return new Article(name, Use.UNDEFINED, null, null);
        } else if (later.hasMerged(id)) {
            String then = names.instruments().nameAt(id, cutOffNs);
            return new Article(names.instruments().idAt(then, cutOffNs) == id ? then : "", Use.MERGED, null, null);
        }
        Terms terms = market.listing(id).terms();
        Use use = later.wasSettled(id) ? Use.SETTLED : terms.kind() == Kind.FX ? Use.CURRENCY : useOfHeld(id, terms);
        if (terms.kind() != Kind.FUTURE) {
            return new Article(name, use, null, use == Use.CURRENCY ? terms.multiplier() : null);
        }
        return new Article(name, use, futureAtCutOff(id), null);
    }

    /** A statement from before a future's adjustment has the old multiplier and prices. */
    private Inventory.Future futureAtCutOff(int id) {
        SplitHistory history = adjustments.getOrDefault(id, Adjustment.NONE).splits();
        if (history == null || history.eraAt(cutOffNs) == history.presentEra()) {
            return new Inventory.Future(
                    currencyOf(id),
                    market.listing(id).terms().multiplier(),
                    market.listing(id).mark());
        }
        int era = history.eraAt(cutOffNs);
        return new Inventory.Future(
                currencyOf(id), history.conversions().get(era).before().exactMultiplier(), history.price(era));
    }
}
