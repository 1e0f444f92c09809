package org.shortfall.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;

class ReadEndpointsTest {
    @Test
    void anAccountThatComesAsTheNodeGetsBackInTouchIsNotDenied() {
        Tag defined = new Tag(1, 7, 1);
        Token before = Token.empty("c", 1);
        Token caughtUp = before.including(defined);
        Answer answer = new Answer("NEW", new Margin(BigDecimal.ONE, BigDecimal.ONE, false, false), defined, 5, false);
        ShortfallClient node = (ShortfallClient) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ShortfallClient.class}, (_, method, arguments) -> {
                    if (method.getName().equals("query")) {
                        return CompletableFuture.completedFuture(new Seen<>(List.of(), caughtUp));
                    }
                    assertThat(arguments[1]).usingRecursiveComparison().isEqualTo(Consistency.after(caughtUp));
                    return CompletableFuture.completedFuture(
                            new Seen<>(Optional.of(answer).filter(_ -> arguments[0].equals("NEW")), caughtUp));
                });
        Consistency staleOk = Consistency.after(before).orStale();

        assertThat(((HttpReply.Whole) ReadEndpoints.confirmAbsence(node, 1, "NEW", staleOk)
                                .join())
                        .status())
                .isEqualTo(HttpResponseStatus.OK);
        assertThat(((HttpReply.Whole) ReadEndpoints.confirmAbsence(node, 1, "NONE", staleOk)
                                .join())
                        .status())
                .isEqualTo(HttpResponseStatus.NOT_FOUND);
    }

    @Test
    void replaysThatTakeAllTheirTurnsLeaveExportsTheirOwn() {
        ReadEndpoints reads = new ReadEndpoints(null, 1);
        for (int turn = 0; turn < ReadEndpoints.MAX_COSTLY_CALLS; turn++) {
            assertThat(reads.costly(CompletableFuture::new)).isNotDone();
        }
        assertThatThrownBy(() -> reads.costly(CompletableFuture::new)).hasMessageContaining("about the past");

        for (int turn = 0; turn < ReadEndpoints.MAX_COSTLY_CALLS; turn++) {
            assertThat(reads.exporting(CompletableFuture::new)).isNotDone();
        }
        assertThatThrownBy(() -> reads.exporting(CompletableFuture::new)).hasMessageContaining("4 exports");
    }
}
