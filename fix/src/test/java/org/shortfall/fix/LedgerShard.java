package org.shortfall.fix;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.shortfall.client.TradeColumns;
import org.shortfall.ledger.AccountCopy;
import org.shortfall.ledger.Applied;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.LedgerListener;
import org.shortfall.ledger.Valuations;
import org.shortfall.ledger.backoffice.flags.ReportsWithNoAccount;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Margin;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.ClosedReports;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Timed;
import org.shortfall.protocol.service.Catalogue;
import org.shortfall.protocol.service.CataloguePart;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.SessionCopyList;
import org.shortfall.protocol.service.SightingList;
import org.shortfall.protocol.service.TermsNews;
import org.shortfall.storage.identities.IdentityStore;

/** A real ledger in the place of a shard's three replicas. */
final class LedgerShard implements LedgerListener, AutoCloseable {
    static final String CASH = "cash";

    /** An older shard stops at version 7, since version 8 would flag all its accounts and so hide the flags under test. */
    private final Version upgradesTo;

    private final int number;
    private final Timeline time;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final IdentityStore store = IdentityStore.temporary();
    private final Ledger ledger;
    private final List<Runnable> awaitingReturn = new ArrayList<>();
    private final List<Instrument> defined = new ArrayList<>();
    private boolean isDown;
    private long epochNeededNs = Long.MAX_VALUE;
    private long requests;

    /** Until this time the leader has not applied its latest activation, and fits what it takes to version 7. */
    private long fitsToVersion7UntilNs;

    LedgerShard(int number, Timeline time) {
        this(number, time, Version.CURRENT);
    }

    LedgerShard(int number, Timeline time, Version version) {
        this.time = time;
        this.number = number;
        ledger = new Ledger(number, tasks::add, List.of(tasks::add), this, store);
        upgradesTo = version.has(Version.V7) ? Version.CURRENT : Version.V7;
        apply(new Activation(version));
        cutEpoch();
        time.every(20, () -> {
            if (!isDown && epochNeededNs <= time.nowNs()) {
                cutEpoch();
            }
            return true;
        });
    }

    @Override
    public void epochNeededAt(long timeNs) {
        epochNeededNs = timeNs;
    }

    private void cutEpoch() {
        apply(Epoch.of(time.nowNs(), Marks.NONE));
    }

    Version version() {
        return ledger.version();
    }

    void upgrade() {
        apply(new Activation(upgradesTo));
    }

    /** The activation is ahead in the journal of whatever the leader takes in this time. */
    void upgradeTaking(Duration lag) {
        fitsToVersion7UntilNs = time.nowNs() + lag.toNanos();
        upgrade();
    }

    /** Does what a leader does for each other shard twice a second. */
    void hearFrom(LedgerShard other) {
        Query.ClosedAmong question = askOfReports(ReportsWithNoAccount::question);
        ClosedReports closed = other.askOfReports(reports -> reports.closedAmong(ReportsWithNoAccount.parse(question)));
        save(closed);
    }

    private <T> T askOfReports(Function<ReportsWithNoAccount, T> question) {
        return await(done -> ledger.withReportsWithNoAccount(reports -> done.accept(question.apply(reports))));
    }

    boolean isDown() {
        return isDown;
    }

    void goDown() {
        isDown = true;
    }

    void comeBack() {
        isDown = false;
        awaitingReturn.forEach(task -> time.after(0, task));
        awaitingReturn.clear();
    }

    void whenUp(Runnable task) {
        if (isDown) {
            awaitingReturn.add(task);
        } else {
            task.run();
        }
    }

    /** In the form that the client gives it: a fill goes in columns. */
    Applied save(Input input) {
        if (input instanceof Instrument instrument) {
            defined.add(instrument);
        }
        return save(
                switch (input) {
                    case Execution fill -> columnsOf(fill, "");
                    case OrderFill(Execution fill, String order) -> columnsOf(fill, order);
                    default -> new Records(++requests, List.of(input));
                });
    }

    Applied save(TradeColumns rows, int row) {
        Postings postings = rows.get(row) instanceof OrderFill(Execution fill, String order)
                ? columnsOf(fill, order)
                : columnsOf((Execution) rows.get(row), "");
        postings.executions().details().copy(0, rows.details(), row);
        postings.executions().setCataloguePosition(rows.cataloguePosition(number));
        return save(postings);
    }

    Applied save(Body body) {
        // A leader leaves out the fields that the version in effect does without.
        Version known = time.nowNs() < fitsToVersion7UntilNs ? Version.V7 : ledger.version();
        return apply(new Timed(time.nowNs(), body instanceof Records records ? records.asIn(known) : body));
    }

    Applied apply(Body body) {
        return await(done -> ledger.apply(ByteBuffer.wrap(body.encode()), false, done));
    }

    private static Postings columnsOf(Execution fill, String order) {
        ExecutionId id = fill.id();
        Postings row = new Postings(Postings.Type.EXECUTIONS, 1);
        row.addExecution(
                row.addLiteral(id.source()),
                id.tradeDate().toEpochDay(),
                row.addLiteral(id.account()),
                id.side(),
                row.addLiteral(fill.book()),
                row.addLiteral(fill.instrument()),
                id.side().signed(fill.exactSize().millionths()),
                fill.price(),
                fill.timeNs());
        row.executions().execIds().add(id.execId());
        row.executions().orders().add(order);
        return row;
    }

    Object answer(Query<?> query) {
        return switch (query) {
            case Query.Reported asked -> new SightingList(await(done -> ledger.sightings(asked.ids(), done)));
            case Query.ReportedForAnyone asked ->
                new SightingList(
                        await(done -> ledger.sightings(asked.source(), asked.tradeDate(), asked.execIds(), done)));
            case Query.SessionCopies asked ->
                new SessionCopyList(await(done -> ledger.sessionCopies(asked.session(), done)));
            case Query.TermsSince(long copiedAt) -> this.<TermsNews>await(done -> ledger.termsNews(copiedAt, done));
            case Query.InstrumentsPart _ -> new CataloguePart(new Catalogue(List.copyOf(defined)), true);
            default -> throw new AssertionError("a drop copy asked " + query);
        };
    }

    Margin margin(String account) {
        return this.<Valuations>await(done -> ledger.read(List.of(account), 0, done))
                .getFirst()
                .margin();
    }

    /** Zero for a currency that it has never held. */
    BigDecimal cash(String account, String currency) {
        AccountCopy copy = await(done -> ledger.copy(account, done));
        int id = currency.equals(Instrument.BASE_CURRENCY)
                ? Terms.USD
                : ledger.names().instruments().id(currency);
        return copy.holdings().cash().getOrDefault(id, BigDecimal.ZERO);
    }

    /** Its cash and each holding, where that is not zero. */
    Map<String, Long> figures(String account) {
        AccountCopy copy = await(done -> ledger.copy(account, done));
        Map<String, Long> figures = new TreeMap<>();
        copy.holdings()
                .lots()
                .forEach(lot -> figures.merge(
                        ledger.names().instruments().name(lot.instrument()),
                        lot.quantity().longValueExact(),
                        Long::sum));
        figures.put(
                CASH,
                copy.holdings().cash().values().stream()
                        .mapToLong(BigDecimal::longValueExact)
                        .sum());
        figures.values().removeIf(figure -> figure == 0);
        return figures;
    }

    /** The booker goes on in a thread of its own, while the simulation's waits for it. */
    private synchronized <T> T await(Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return results.getFirst();
    }

    @Override
    public void close() {
        store.close();
    }
}
