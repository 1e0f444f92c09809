package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.model.Token;

class LongCallTest {
    private static final int ROWS = 60_000;

    @Test
    void aFillPassesTheRestOfALongCallThatChangesTerms(@TempDir Path path) throws Exception {
        try (HttpCluster cluster = new HttpCluster(path, 1, false)) {
            cluster.save("/v1/instruments", "[{'instrument':'ACME','kind':'stock','price':'50'}]");
            cluster.save("/v1/accounts", "[{'account':'W'}]");
            String rows = IntStream.rangeClosed(1, ROWS)
                    .mapToObj(row -> "{'account':'A" + row + "','house_multiplier':'1.5'}")
                    .collect(Collectors.joining(",", "[", "]"));
            FutureTask<HttpCluster.Result> longCall = new FutureTask<>(() -> {
                // A busy machine may not finish it in the 4 s that a call is given, or even begin.
                HttpCluster.Result reply;
                do {
                    reply = cluster.post("a1", "/v1/accounts", rows);
                } while (reply.status() == 503
                        && HttpCluster.patiently(() -> cluster.get("a1", "/v1/accounts/A1"))
                                        .status()
                                == 404);
                return reply;
            });
            Thread.startVirtualThread(longCall);
            HttpCluster.await(() -> cluster.get("a1", "/v1/accounts/A1").status() == 200);

            String fill = "[{'source':'s','sequence':1,'account':'W','instrument':'ACME','quantity':1,'price':'50'}]";
            long ofFill = position(cluster.save("/v1/fills", fill));

            HttpCluster.Result ended = longCall.get();
            if (ended.status() != 503) {
                assertThat(ofFill).isLessThan(position(ended.ok()));
            }
            HttpCluster.patiently(() -> cluster.get("a1", "/v1/accounts/A" + ROWS + "?at=" + ofFill))
                    .isError(404, "no account");
        }
    }

    private static long position(JsonNode reply) {
        return Token.parse(reply.get("token").asText()).position(1);
    }
}
