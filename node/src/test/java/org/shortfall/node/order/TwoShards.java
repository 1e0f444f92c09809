package org.shortfall.node.order;

import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.shortfall.client.Ack;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.ledger.Applied;
import org.shortfall.ledger.names.Names;
import org.shortfall.model.Dividend;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Margin;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Tick;
import org.shortfall.model.Token;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.Delivered;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AccountStatement;
import org.shortfall.protocol.service.Inventory;
import org.shortfall.protocol.service.Query;
import org.shortfall.provision.Topologies;

/** Two real ledgers, with the test in place of the client's routing and of the courier between them. */
final class TwoShards {
    /** Only its table of slots is used. Nothing listens. */
    static final ClusterConfig CONFIG = Topologies.local(2, 7400, false);

    private static final Token TOKEN = Token.empty("order", 2);

    final List<Shard> shards = List.of(new Shard(1), new Shard(2));

    private final Shard first = shards.getFirst();
    private final Shard second = shards.getLast();
    private long requests;

    Shard shardOf(String account) {
        return shards.get(CONFIG.shardOf(account) - 1);
    }

    /** Whether a call with this input would get an outcome now. */
    boolean canTake(Input input) {
        return !first.away && !(second.away && input instanceof Dividend);
    }

    Ack submit(Input input) {
        if (input instanceof Input.ForAccount own) {
            return ack(shardOf(own.account()).submit(bodyOf(input)), 0);
        }
        for (Shard shard : input instanceof Dividend ? shards : List.<Shard>of()) {
            Map<Integer, String> objections = shard.await(done -> shard.ledger.objections(List.of(input), done));
            if (!objections.isEmpty()) {
                return Ack.refused(objections.get(0), TOKEN);
            }
        }
        Applied receipt = first.submit(new Records(++requests, Records.UNSTAMPED, true, List.of(input)));
        carry();
        return ack(receipt, 0);
    }

    /** One account's positions go in one batch. */
    List<Ack> submitAll(List<? extends Input> inputs) {
        if (inputs.isEmpty() || !(inputs.getFirst() instanceof OpeningPosition any)) {
            return inputs.stream().map(this::submit).toList();
        }
        Postings batch = new Postings(Postings.Type.OPENING_POSITIONS, inputs.size());
        inputs.forEach(input -> add((OpeningPosition) input, batch));
        Applied receipt = shardOf(any.account()).submit(batch);
        List<Ack> acks = new ArrayList<>();
        inputs.forEach(_ -> acks.add(ack(receipt, acks.size())));
        return acks;
    }

    void carry() {
        if (first.away || second.away) {
            return;
        }
        List<Carried> batches = first.ledger
                .propagation()
                .toSend(second.ledger.propagation().taken(FirmOrder.DECIDING_SHARD))
                .toList();
        batches.forEach(second::submit);
        if (!batches.isEmpty()) {
            first.journal(new Delivered(batches.getLast().number()));
        }
    }

    void publish(Tick tick) {
        for (Shard shard : shards) {
            int id = shard.ledger.names().instruments().id(tick.instrument());
            if (!shard.away && id != Names.UNKNOWN) {
                shard.epoch(new Marks.Builder(1)
                        .add(id, tick.price(), tick.timeNs())
                        .build());
            }
        }
    }

    /** As much of a client as the product's {@code Reconciler} uses. */
    ShortfallClient client() {
        return (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ShortfallClient.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "cluster" -> CONFIG;
                    case "token" -> TOKEN;
                    case "submitAll" ->
                        CompletableFuture.completedFuture(submitAll(((List<?>) arguments[0])
                                .stream().map(Input.class::cast).toList()));
                    case "query" ->
                        CompletableFuture.completedFuture(new Seen<>(
                                shards.get((int) arguments[0] - 1).inventory((Query.Holdings) arguments[1]), TOKEN));
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    /** As {@code export} gives them once every dividend is payable, with what the futures cost taken out of cash again. */
    Figures figures(String account) {
        Inventory inventory =
                shardOf(account).inventory(new Query.Holdings(List.of(account), When.ns(When.END + 60 * When.DAY)));
        AccountStatement statement = inventory.open(inventory.accounts().getFirst());
        Map<String, BigDecimal> positions = new TreeMap<>();
        Map<String, BigDecimal> cash = new TreeMap<>(statement.cash());
        for (AccountStatement.Line line : statement.positions()) {
            positions.merge(Figures.position(line.book(), line.instrument()), line.quantity(), BigDecimal::add);
            inventory.instruments().stream()
                    .filter(article -> article.name().equals(line.instrument()) && article.future() != null)
                    .map(Inventory.Article::future)
                    .forEach(future -> cash.merge(
                            future.currency(),
                            future.notional(line.quantity(), line.price()).negate(),
                            BigDecimal::add));
        }
        Margin margin = shardOf(account).margin(account);
        return new Figures(positions, cash, margin.equity(), margin.requirement());
    }

    private Body bodyOf(Input input) {
        if (input instanceof Fill fill) {
            Postings batch = new Postings(Postings.Type.FILLS, 1);
            batch.addFill(
                    batch.addLiteral(fill.source()),
                    fill.sequence(),
                    batch.addLiteral(fill.account()),
                    batch.addLiteral(fill.book()),
                    batch.addLiteral(fill.instrument()),
                    fill.exactQuantity(),
                    fill.price(),
                    fill.timeNs());
            return batch;
        } else if (input instanceof Execution execution) {
            ExecutionId id = execution.id();
            Postings batch = new Postings(Postings.Type.EXECUTIONS, 1);
            batch.addExecution(
                    batch.addLiteral(id.source()),
                    id.tradeDate().toEpochDay(),
                    batch.addLiteral(id.account()),
                    id.side(),
                    batch.addLiteral(execution.book()),
                    batch.addLiteral(execution.instrument()),
                    id.side().signed(execution.exactSize().millionths()),
                    execution.price(),
                    execution.timeNs());
            batch.executions().execIds().add(id.execId());
            batch.executions().orders().add("");
            return batch;
        }
        return new Records(++requests, List.of(input));
    }

    private static void add(OpeningPosition position, Postings batch) {
        batch.addOpeningPosition(
                batch.addLiteral(position.account()),
                batch.addLiteral(position.book()),
                batch.addLiteral(position.instrument()),
                position.exactQuantity());
        if (position.price() != null) {
            batch.setOpeningPrice(batch.size() - 1, position.price());
        }
    }

    private static Ack ack(Applied receipt, int row) {
        return new Ack(receipt.outcomes().get(row), receipt.reasons().getOrDefault(row, ""), TOKEN, null);
    }
}
