package org.shortfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.shortfall.client.Consistency;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.Query;

/** Asks seeded questions of every kind, by HTTP, Java and the command line. */
record FuzzQueries(FuzzCluster cluster, FuzzValues values) {
    void step() throws Exception {
        switch (values.random.nextInt(10)) {
            case 0 -> byJava();
            case 1 -> byCommand();
            case 2, 3, 4 ->
                cluster.http(accountPath() + "/what-if" + (values.chance(0.1) ? "?at=" + position() : ""), whatIf());
            case 5 -> reconcile();
            case 6 ->
                cluster.http(
                        "/v1/stress?limit=" + limit(),
                        Map.of("stock_move", stockMove(), "prices", rows("instrument", "price")));
            default -> cluster.http(path(), null);
        }
    }

    private String path() {
        return values.any(
                accountPath(),
                accountPath() + "?at=" + position(),
                accountPath() + "/detail",
                accountPath() + "/detail?limit=" + limit(),
                accountPath() + "/why?from=" + position() + "&to=" + position(),
                "/v1/shortfalls?offset=" + limit() + "&limit=" + limit(),
                "/v1/doubts?limit=" + limit() + "&holders=" + limit(),
                "/v1/suspense?limit=" + limit(),
                accountPath() + "?at=" + encoded("time"),
                accountPath() + "/activity?from=" + position() / 2 + "&to=" + position() + "&limit=" + limit(),
                "/v1/export?at=" + position(),
                "/v1/shortfalls?within=" + encoded("within"),
                "/v1/accounts?matching=" + encoded("account") + "&limit=" + limit(),
                accountPath() + "/detail?matching=" + encoded("instrument") + "&offset=" + limit(),
                "/v1/instruments/" + encoded("instrument") + "/exposure?limit=" + limit(),
                values.any("/v1/export", "/v1/export/positions", "/v1/export/cash"),
                values.any("/v1/actions", "/v1/instruments", "/v1/status", "/metrics"));
    }

    private Map<String, Object> whatIf() {
        return Map.of(
                "stock_move", stockMove(),
                "prices", rows("instrument", "price"),
                "fills", values.chance(0.5) ? rows("instrument", "quantity", "price") : rows("instrument", "quantity"),
                "cash", rows("amount", "currency"));
    }

    private void reconcile() throws Exception {
        Map<String, Object> statement = new LinkedHashMap<>(Map.of(
                "positions", rows("account", "instrument", "quantity", values.any("price", "book")),
                "cash", rows("account", "amount", "currency"),
                "as_of", values.of("as_of")));
        boolean applies = values.chance(0.3);
        if (applies) {
            statement.putAll(Map.of("operator", "fuzz", "reason", "fuzz"));
        }
        cluster.http(applies ? "/v1/reconcile/apply" : "/v1/reconcile", statement);
    }

    /** The Java client can pass numbers that HTTP refuses. */
    private void byJava() {
        String account = values.of("account");
        int limit = values.any(List.of(Integer.MIN_VALUE, -1, 0, 3, Integer.MAX_VALUE));
        long number = values.any(List.of(Long.MIN_VALUE, -1L, 0L, position(), Long.MAX_VALUE));
        Query<?> query = values.any(List.<Query<?>>of(
                new Query.Shortfalls(limit),
                new Query.Detail(account, limit),
                new Query.Suspense(limit),
                new Query.Propagation(number),
                new Query.TermsSince(number),
                new Query.Holdings(values.chance(0.5) ? null : List.of(account, account), number),
                new Query.AsOf(
                        values.chance(0.2)
                                ? List.of()
                                : List.of(new AccountAt(account, position()), new AccountAt(account, number))),
                new Query.Why(account, number, position()),
                new Query.Doubts(5, 5, account),
                new Query.Terms(List.of(values.of("instrument"), ""))));
        cluster.await(
                query, cluster.client.query(cluster.folder.config().shardOf(account), query, Consistency.CONFIRMED));
    }

    private void byCommand() {
        String account = values.any(FuzzValues.ACCOUNTS);
        cluster.command(values.any(List.<List<Object>>of(
                        List.of("get", account),
                        List.of("what-if", account, "--price", values.of("instrument") + "=" + values.of("price")),
                        List.of("why", account, "--from", position() / 2, "--to", position()),
                        List.of(values.any("shortfalls", "suspense", "doubts", "actions")),
                        List.of("export", values.any("--positions", "--cash"))))
                .toArray());
    }

    private List<Map<String, String>> rows(String... columns) {
        return Stream.generate(() -> {
                    Map<String, String> row = new LinkedHashMap<>();
                    Stream.of(columns).forEach(column -> row.put(column, values.of(column)));
                    return row;
                })
                .limit(values.random.nextInt(3))
                .toList();
    }

    private String accountPath() {
        return "/v1/accounts/" + encoded("account");
    }

    private long position() {
        return (long) (values.random.nextDouble() * (cluster.client.token().position(1) + 2));
    }

    private String stockMove() {
        return values.any("0", "-1", "10", "-0.99999999", "0.2", "-0.2");
    }

    private String encoded(String column) {
        return URLEncoder.encode(values.of(column), UTF_8);
    }

    private String limit() {
        return values.any("0", "1", "100", "100000");
    }
}
