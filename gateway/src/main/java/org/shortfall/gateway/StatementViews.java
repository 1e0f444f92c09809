package org.shortfall.gateway;

import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Break;
import org.shortfall.model.Decimals;
import org.shortfall.model.Reason;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.Inventory;

/** Positions, balances and breaks as rows, which have the same fields in CSV and in JSON. */
public final class StatementViews {
    public static final List<String> POSITION_FIELDS = List.of("account", "book", "instrument", "quantity", "price");
    public static final List<String> CASH_FIELDS = List.of("account", "amount", "currency");
    public static final List<String> BREAK_FIELDS =
            List.of("account", "book", "instrument", "currency", "booked", "stated", "difference");

    private record Found(Inventory shard, Inventory.Packed account) {}

    private StatementViews() {}

    /** In order of account, each unpacked only as it is reached. */
    public static Stream<AccountStatement> accounts(List<Inventory> shards) {
        return shards.stream()
                .flatMap(shard -> shard.accounts().stream().map(account -> new Found(shard, account)))
                .sorted(Comparator.comparing(found -> found.account.account()))
                .map(found -> found.shard.open(found.account));
    }

    /** The reasons of each incomplete account. */
    public static SortedMap<String, List<Reason>> doubts(List<Inventory> shards) {
        SortedMap<String, List<Reason>> doubts = new TreeMap<>();
        shards.stream()
                .flatMap(shard -> shard.accounts().stream())
                .filter(account -> !account.reasons().isEmpty())
                .forEach(account -> doubts.put(account.account(), account.reasons()));
        return doubts;
    }

    static JsonObject flags(List<Inventory> shards) {
        SortedMap<String, List<Reason>> doubts = doubts(shards);
        return Json.object("incomplete", !doubts.isEmpty())
                .with(
                        "incomplete_accounts",
                        Json.array(() -> doubts.entrySet().stream()
                                .map(each -> Json.object("account", each.getKey())
                                        .with("reasons", JsonViews.reasons(each.getValue())))))
                .with(
                        "reasons",
                        JsonViews.reasons(
                                Reason.summary(doubts.values().stream().flatMap(List::stream))));
    }

    public static Stream<List<@Nullable Object>> positions(AccountStatement account) {
        return account.positions().stream()
                .sorted(Comparator.comparing(AccountStatement.Line::instrument)
                        .thenComparing(AccountStatement.Line::book))
                .map(line -> Arrays.<@Nullable Object>asList(
                        account.account(),
                        line.book(),
                        line.instrument(),
                        Decimals.shortest(line.quantity()),
                        line.price() == null ? null : Decimals.shortest(Decimals.toBigDecimal(line.price()))));
    }

    /** Every account has a balance in dollars, so that one with nothing else is still named. */
    public static Stream<List<@Nullable Object>> cash(AccountStatement account) {
        return account.cash().entrySet().stream()
                .map(balance -> Arrays.<@Nullable Object>asList(
                        account.account(),
                        Decimals.shortest(balance.getValue().setScale(Decimals.PLACES, RoundingMode.HALF_EVEN)),
                        balance.getKey()));
    }

    public static List<@Nullable Object> cells(Break found) {
        return Arrays.<@Nullable Object>asList(
                found.account(),
                found.book(),
                found.instrument(),
                found.currency(),
                found.booked(),
                found.stated(),
                Decimals.shortest(found.difference()));
    }
}
