package org.shortfall.ledger.state;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.RecentRequests;
import org.shortfall.ledger.reports.KeptReports;
import org.shortfall.ledger.snapshot.Part;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.RuleChange;
import org.shortfall.storage.identities.IdentityStore;

/** All of the replicated state but cash and positions. New state is a field here and a {@link Part}. */
public final class Sections {
    public final NameTables names = new NameTables();
    public final Names feeds = new Names();
    public final Identities identities;
    final RecentRequests requests = new RecentRequests();
    public final IssuedTokens tokens = new IssuedTokens();
    public final TagCounter progress;
    final Versions versions;
    public final Accounts accounts;
    public final InstrumentTable instruments;
    public final Doubts doubts;
    public final Suspense suspense;
    public final KeptReports reports;
    public final Adjustments adjustments;
    final SplitCalendar calendar;
    final RecentFills recentFills;
    public final Ownership ownership;
    final Splits splits;
    final UnadjustedOptions unadjusted;
    public final Dividends dividends;
    public final DividendPayer payer;
    private final Section aliases;
    public final CutOffs cutOffs = new CutOffs();
    public final Loads loads = new Loads(this);
    public final NewAccounts newAccounts = new NewAccounts(this);
    final BookedBreaks bookedBreaks = new BookedBreaks(this);
    /** The positions of the deliveries that an operator has let past each account's present cut-off. */
    final ByAccount<List<Long>> lateDeliveries = ByAccount.ofNumbers();

    final OpeningCash openingCash = new OpeningCash(this);
    public final UndatedOpenings undated = new UndatedOpenings(this);
    final UndatedPrices undatedPrices = new UndatedPrices(this);
    public final DatedPostings postings;
    final Openings openings;
    final Statements statements;
    final PriceDoubts prices;
    final Repricing repricing;
    final PriceChain priceChain = new PriceChain();
    public final ExpiredInstruments expired;
    final SplitAgreement splitAgreement;
    final SessionLeases leases = new SessionLeases(this);
    final RenamedQuotes renamedQuotes = new RenamedQuotes(this);
    final Stamps stamps = new Stamps(names);
    public final Propagation propagation = new Propagation();

    /** What inputs in suspense may have been waiting for. It is empty between bodies. */
    final Queue<Need> met = new ArrayDeque<>();

    Sections(int shard, Effects effects, IdentityStore store) {
        progress = new TagCounter(shard, effects);
        versions = new Versions(progress, effects);
        ownership = new Ownership(shard, this, effects);
        recentFills = new RecentFills(ownership::owns);
        identities = new Identities(() -> versions.has(RuleChange.KEPT_ORIGINALS));
        versions.onActivation(RuleChange.KEPT_ORIGINALS, identities::startKeepingOriginals);
        reports = new KeptReports(names, store, () -> versions.has(RuleChange.A_DAY_OF_IDENTITIES));
        accounts = new Accounts(effects);
        instruments = new InstrumentTable(names.instruments(), feeds, versions, effects);
        doubts = new Doubts(this, effects);
        suspense = new Suspense(names, accounts, doubts);
        adjustments = new Adjustments(instruments, effects);
        calendar = new SplitCalendar(names.instruments(), effects, instruments::setTime);
        progress.dateByEpochs(calendar::nowNs);
        splitAgreement = new SplitAgreement(calendar, versions);
        unadjusted = new UnadjustedOptions(this);
        splits = new Splits(this, effects);
        dividends = new Dividends(this);
        payer = new DividendPayer(this, effects);
        aliases = names.instruments().aliasSection(effects);
        postings = new DatedPostings(this);
        openings = new Openings(this, effects);
        statements = new Statements(this, effects);
        prices = new PriceDoubts(this, effects);
        repricing = new Repricing(this, effects);
        expired = new ExpiredInstruments(this, effects);
    }

    Map<Part, Section> byPart() {
        Map<Part, Section> sections = new EnumMap<>(Part.class);
        sections.put(Part.PROGRESS, progress);
        sections.put(Part.VERSION, versions);
        sections.put(Part.OWNERSHIP, ownership);
        sections.put(Part.API_TOKENS, tokens);
        sections.put(Part.ACCOUNT_NAMES, names.accounts().section());
        sections.put(Part.INSTRUMENT_NAMES, names.instruments().section());
        sections.put(Part.BOOK_NAMES, names.books().section());
        sections.put(Part.SOURCE_NAMES, names.sources().section());
        sections.put(Part.FEED_NAMES, feeds.section());
        sections.put(Part.INSTRUMENTS, instruments);
        sections.put(Part.ADJUSTMENTS, adjustments);
        sections.put(Part.EXPIRED_INSTRUMENTS, expired);
        sections.put(Part.NAME_GENERATIONS, names.instruments().generationSection());
        sections.put(Part.SPLITS, calendar);
        sections.put(Part.FORMER_NAMES, names.instruments().formerOwners);
        sections.put(Part.UNADJUSTED_OPTIONS, unadjusted);
        sections.put(Part.DIVIDENDS, dividends);
        sections.put(Part.ALIASES, aliases);
        sections.put(Part.RECENT_FILLS, recentFills);
        sections.put(Part.ACCOUNTS, accounts);
        sections.put(Part.SEQUENCES, identities.sequences());
        sections.put(Part.CONTENTS, identities.contents());
        sections.put(Part.REQUESTS, requests);
        sections.put(Part.STAMPS, stamps);
        sections.put(Part.PROPAGATION, propagation);
        sections.put(Part.SPLIT_AGREEMENT, splitAgreement);
        sections.put(Part.SUSPENSE, suspense);
        sections.put(Part.FORGOTTEN, identities.forgotten());
        sections.put(Part.ORIGINALS, identities.originals());
        sections.put(Part.REACH, identities.reach());
        sections.put(Part.REPORT_SEGMENTS, reports.segments());
        sections.put(Part.REPORTS, reports);
        sections.put(Part.ACCOUNT_DOUBTS, doubts.onAccounts);
        sections.put(Part.INSTRUMENT_DOUBTS, doubts.onInstruments);
        sections.put(Part.SESSION_LEASES, leases);
        sections.put(Part.GAP_DOUBTS, doubts.ofGaps);
        sections.put(Part.RENAMED_QUOTES, renamedQuotes);
        sections.put(Part.TRUSTED_MARKS, prices.suspectMarks.table);
        sections.put(Part.TRUSTED_QUOTES, prices.jumps.table);
        sections.put(Part.LAGGING_OPTIONS, prices.lagging);
        sections.put(Part.EARLY_FILLS, prices.earlyFills);
        sections.put(Part.MANUAL_PRICES, prices.manual);
        sections.put(Part.SUPPLIED_VECTORS, repricing.supplied);
        sections.put(Part.ANCHORS, repricing);
        sections.put(Part.PRICE_CHAIN, priceChain);
        sections.put(Part.CUT_OFFS, cutOffs);
        sections.put(Part.LOADS, loads.latest);
        sections.put(Part.NEW_ACCOUNTS, newAccounts);
        sections.put(Part.OPENING_CASH, openingCash.amounts);
        sections.put(Part.DATED_POSTINGS, postings);
        sections.put(Part.BOOKED_BREAKS, bookedBreaks.lines);
        sections.put(Part.OPENING_TIMES, undated.times);
        sections.put(Part.UNDATED_HOLDERS, undated.holders);
        sections.put(Part.OPENED_CURRENCIES, undated.openedCurrencies);
        sections.put(Part.LATE_DELIVERIES, lateDeliveries);
        sections.put(Part.UNDATED_PRICES, undatedPrices);
        return sections;
    }
}
