package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Outcome;
import org.shortfall.model.SpanPart;
import org.shortfall.model.Token;
import org.shortfall.model.span.SpanHeader;

class SpanUploadTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 4, 8})
    void aLoadThatFindsTheHeapFullIsAbandoned(int room) {
        SpanHeader header =
                new SpanHeader("CH", LocalDate.EPOCH, "19700101", LocalDate.EPOCH, Collections.nCopies(16, 0));
        List<SpanPart> parts = IntStream.range(0, 10)
                .mapToObj(index -> new SpanPart(header, index, 10, List.of(), List.of(), List.of(), null))
                .toList();
        List<SpanPart> taken = new CopyOnWriteArrayList<>();
        Ack saved = new Ack(Outcome.SAVED, "", Token.empty("cluster", 1), null, false);

        CompletableFuture<Ack> outcome = SpanUpload.send(parts, some -> {
            if (taken.size() >= room && !some.getFirst().abandons()) {
                return CompletableFuture.failedFuture(
                        new ShortfallException(ShortfallException.Reason.OVERLOADED, "full"));
            }
            taken.addAll(some);
            return CompletableFuture.completedFuture(Collections.nCopies(some.size(), saved));
        });

        assertThatThrownBy(outcome::join).hasMessageContaining("full");
        assertThat(taken).hasSize(room + 1).endsWith(SpanPart.abandoning(header));
    }
}
