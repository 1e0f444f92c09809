package org.shortfall.fix;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.shortfall.client.ShortfallClient;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.service.Receipt;

/** A node's way to the cluster: a client, and a sender of bodies to one shard. */
record Shards(ShortfallClient client, BiFunction<Integer, Body, CompletableFuture<Receipt>> sender) {
    CompletableFuture<Receipt> send(int shard, Body body) {
        return sender.apply(shard, body);
    }
}
