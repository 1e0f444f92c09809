package org.shortfall.fix.reports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Side;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.SightingList;
import org.shortfall.provision.Topologies;

class SightingsTest {
    @Test
    void aBurstIsLookedUpInQueriesOfBoundedSize() {
        ClusterConfig cluster = Topologies.local(1, Topologies.DEFAULT_BASE_PORT, false);
        List<List<ExecutionId>> asked = new ArrayList<>();
        ShortfallClient client = (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ShortfallClient.class}, (_, method, args) -> {
                    if (method.getName().equals("cluster")) {
                        return cluster;
                    }
                    asked.add(((Query.Reported) args[1]).ids());
                    return completedFuture(new Seen<>(new SightingList(List.of()), Token.empty("test", 1)));
                });
        List<ExecutionId> ids = IntStream.range(0, 10_000)
                .mapToObj(number -> new ExecutionId("venue", LocalDate.EPOCH, "E" + number, "A", Side.BUY))
                .toList();

        new Sightings(client, new Unsaved()).fetch(ids, false);

        assertThat(asked.stream().mapToInt(List::size).max().orElseThrow()).isLessThanOrEqualTo(2048);
        assertThat(asked.stream().flatMap(List::stream).toList()).isEqualTo(ids);
    }
}
