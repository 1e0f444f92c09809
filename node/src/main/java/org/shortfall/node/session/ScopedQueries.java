package org.shortfall.node.session;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Answer;
import org.shortfall.model.Holder;
import org.shortfall.model.Input;
import org.shortfall.model.Reason;
import org.shortfall.model.Scope;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.HolderList;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.NameSearch;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Reply;
import org.shortfall.protocol.service.ShardService;
import org.shortfall.protocol.service.Stress;
import org.shortfall.protocol.service.SuspenseList;

/**
 * Answers reads and queries as if the shard had only the accounts of a token's scope. A list is fetched whole, filtered, and
 * only then cut and summed. See journal/api-tokens.md.
 */
record ScopedQueries(ShardService service, Scope scope, Gate gate) {
    private static final int ALL = Integer.MAX_VALUE;

    /** If the scope limits accounts, they must be given by name. One that is given by its id is treated as unknown. */
    void read(AccountRefs accounts, Reply<AnswerRows> reply) {
        if (!scope.limitsAccounts()) {
            service.read(accounts, gate, reply);
            return;
        }
        int[] refs = accounts.refs();
        int[] rows = IntStream.range(0, refs.length)
                .filter(row -> refs[row] < 0 && scope.namesAccount(accounts.literal(refs[row])))
                .toArray();
        List<String> names =
                IntStream.of(rows).mapToObj(row -> accounts.literal(refs[row])).toList();
        if (names.isEmpty()) {
            reply.succeed(new AnswerRows(refs.length));
            return;
        }
        service.read(AccountRefs.named(names), gate, reply.from(found -> {
            AnswerRows answers = new AnswerRows(refs.length);
            IntStream.range(0, rows.length)
                    .filter(found::has)
                    .forEach(i -> answers.set(rows[i], found.answer(i, names.get(i))));
            return answers;
        }));
    }

    <R> void query(Query<R> query, Reply<R> reply) {
        if (scope.limitsAccounts()) {
            new Call<>(this, query, reply).start();
        } else {
            service.query(query, gate, reply);
        }
    }

    private record Call<R>(ScopedQueries within, Query<R> query, Reply<R> reply) {
        /** There is no default, so a new kind of query does not compile until it says whose accounts it shows. */
        void start() {
            Scope scope = within.scope;
            switch ((Query<?>) query) {
                case Query.Time _,
                        Query.PositionAt _,
                        Query.Propagation _,
                        Query.Actions _,
                        Query.Instruments _,
                        Query.InstrumentsPart _,
                        Query.Terms _,
                        Query.TermsSince _ -> ask(query);
                case Query.Detail it -> askAbout(Stream.of(it.account()));
                case Query.Why it -> askAbout(Stream.of(it.account()));
                case Query.ActivityOf it -> askAbout(Stream.of(it.account()));
                case Query.WhatIf it -> askAbout(Stream.of(it.account()));
                case Query.AsOf it -> askAbout(it.wanted().stream().map(AccountAt::account));
                case Query.Doubts it -> ask(it.within(scope));
                case Query.Reported it ->
                    ask(new Query.Reported(it.ids().stream()
                            .filter(id -> scope.namesAccount(id.account()))
                            .toList()));
                case Query.Export it -> ask(it, all -> within.listing(all, ALL));
                case Query.ExportAt it -> ask(it, all -> within.listing(all, ALL));
                case Query.Shortfalls it ->
                    ask(new Query.Shortfalls(ALL, it.within()), all -> within.listing(all, it.limit()));
                case Query.AccountNames it ->
                    ask(
                            new Query.AccountNames(it.search(), ALL),
                            all -> it.search().among(all.names().stream().filter(scope::namesAccount), it.limit()));
                case Query.Shock it ->
                    ask(new Query.Shock(it.stockMove(), it.prices(), ALL), all -> within.stress(all, it.limit()));
                case Query.HoldersOf it ->
                    ask(new Query.HoldersOf(it.instrument(), ALL), all -> within.holders(all, it.limit()));
                case Query.Suspense it -> ask(new Query.Suspense(ALL), all -> within.suspense(all, it.limit()));
                case Query.Holdings it -> holdings(it);
                case Query.Status _,
                        Query.ReportedForAnyone _,
                        Query.Vet _,
                        Query.PostingsAfter _,
                        Query.Command<?> _ ->
                    reply.fail(new Failure(Failure.Cause.FORBIDDEN, Holder.NOT_FIRM_WIDE.message()));
            }
        }

        /** The accounts are named first, because packing the whole shard's positions takes seconds. */
        private void holdings(Query.Holdings asked) {
            Reply<List<String>> named = reply.after(accounts -> ask(
                    new Query.Holdings(
                            accounts.stream().filter(within.scope::namesAccount).toList(), asked.cutOffNs()),
                    ScopedQueries::withoutOtherBooks));
            if (asked.accounts() == null) {
                within.service.query(
                        new Query.AccountNames(NameSearch.ALL, ALL), within.gate, named.from(NameSearch.Found::names));
            } else {
                named.succeed(asked.accounts());
            }
        }

        private void askAbout(Stream<String> accounts) {
            accounts.filter(account -> !within.scope.namesAccount(account))
                    .findFirst()
                    .ifPresentOrElse(
                            account -> reply.fail(Failure.notFound("there is no account " + account)),
                            () -> ask(query));
        }

        private <T> void ask(Query<T> narrowed) {
            ask(narrowed, UnaryOperator.identity());
        }

        private <T> void ask(Query<T> widened, UnaryOperator<T> filter) {
            within.service.query(
                    widened, within.gate, reply.from(all -> query.resultType().cast(filter.apply(all))));
        }
    }

    private Listing listing(Listing all, int limit) {
        List<Answer> answers = scope.filter(all.answers());
        List<Answer> doubtful = scope.filter(all.doubtful());
        List<Reason> reasons = reasons(all, Stream.concat(answers.stream(), doubtful.stream()));
        return Listing.of(all.tag(), first(answers, limit), answers.size(), all.priceAgeMs(), reasons)
                .withDoubtful(first(doubtful, limit), doubtful.size());
    }

    private Stress stress(Stress all, int limit) {
        List<Forecast> own = all.worst().stream()
                .filter(each -> scope.namesAccount(each.actual().account()))
                .toList();
        return new Stress(
                first(own, limit),
                summary(all.summary(), own.stream().map(Forecast::actual).toList()),
                (int) own.stream().filter(each -> each.supposed().inShortfall()).count(),
                own.stream()
                        .map(each -> each.supposed().shortfall())
                        .reduce(BigDecimal.valueOf(0, 2), BigDecimal::add));
    }

    private HolderList holders(HolderList all, int limit) {
        List<HolderList.Holder> own = all.largest().stream()
                .filter(each -> scope.namesAccount(each.answer().account()))
                .toList();
        return HolderList.of(own, scope.filter(all.summary().doubtful()), all.summary(), Math.max(0, limit));
    }

    private SuspenseList suspense(SuspenseList all, int limit) {
        return new SuspenseList(first(
                all.items().stream()
                        .filter(item -> item.input() instanceof Input.ForAccount it && scope.namesAccount(it.account()))
                        .toList(),
                limit));
    }

    private Listing summary(Listing all, List<Answer> own) {
        return Listing.of(all.tag(), List.of(), own.size(), all.priceAgeMs(), reasons(all, own.stream()));
    }

    private List<Reason> reasons(Listing all, Stream<Answer> own) {
        return Reason.summary(Stream.concat(
                own.flatMap(
                        answer -> Stream.concat(answer.margin().reasons().stream(), answer.staleReasons().stream())),
                scope.shareOf(all.reasons()).stream()));
    }

    /** A book's name may identify its client. */
    private static Inventory withoutOtherBooks(Inventory own) {
        Set<String> used = own.accounts().stream()
                .flatMap(account -> own.open(account).positions().stream())
                .map(line -> line.book())
                .collect(Collectors.toSet());
        List<String> books = own.books().stream()
                .map(book -> used.contains(book) ? book : "")
                .toList();
        return new Inventory(own.tag(), own.instruments(), books, own.aliases(), own.accounts());
    }

    private static <T> List<T> first(List<T> all, int limit) {
        return all.stream().limit(Math.max(0, limit)).toList();
    }
}
