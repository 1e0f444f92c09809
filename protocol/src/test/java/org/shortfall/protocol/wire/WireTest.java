package org.shortfall.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tag;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.service.AccountRefs;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Listing;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Receipt;

class WireTest {
    private static final Answer SMALL = answer("A", "-0.01", "0.00", new Tag(3, 900, 40));
    private static final Answer HUGE = answer("B", "-1000000000000000000000000000.01", "7.50", new Tag(3, 850, 39));

    @Test
    void requestsRoundTrip() {
        for (Request request : List.of(
                new Request.Hello("token", -5, 3),
                new Request.Ping(Long.MIN_VALUE),
                new Request.Define(NameSpace.BOOK, List.of(0, Wire.MAX_NAMES - 1), List.of("", "hedges")),
                new Request.Read(1, Gate.after(77), AccountRefs.named(List.of("A", "B"))),
                new Request.Read(1, Gate.after(77), new AccountRefs(new int[] {7, ~0, 0, ~0}, List.of("A"))),
                new Request.Read(1, Gate.STALE_OK, AccountRefs.named(List.of())),
                new Request.Ask(2, Gate.STALE_OK, new Query.Detail("A", 5)),
                new Request.Ask(3, Gate.CONFIRMED, new Query.Status()),
                new Request.Subscribe(4, Gate.CONFIRMED, OptionalLong.empty(), 0),
                new Request.Subscribe(5, Gate.CONFIRMED, OptionalLong.of(0), 0),
                new Request.Unsubscribe(5))) {
            ByteReader in = new ByteReader(RequestCodec.encode(request));
            assertThat(RequestCodec.read(RequestCodec.readId(in), in))
                    .usingRecursiveComparison()
                    .isEqualTo(request);
        }
    }

    @Test
    void responsesRoundTrip() {
        Listing listing = new Listing(new Tag(3, 1000, 41), List.of(SMALL, HUGE, HUGE), 9, Answer.UNKNOWN_AGE, true);
        for (Response response : List.of(
                new Response.Pong(-1, 2, true, 3),
                new Response.Failed(1, Failure.notFound("no such account")),
                new Response.Published(2, FeedOutcome.gap("send an image")),
                new Response.Listed(3, listing, -7, new Envelope(listing.tag(), true)),
                new Response.Streamed(4, Response.Event.CHANGES, listing, -7),
                new Response.StreamGap(4, "too old"))) {
            assertThat(roundTrip(response)).isEqualTo(response);
        }
    }

    @Test
    void aReceiptKeepsAllButItsAccountsNames() {
        Outcome[] outcomes = {Outcome.SAVED, Outcome.REFUSED, Outcome.CONFLICT};
        Receipt sent = new Receipt(900, outcomes, Map.of(1, "closed"), AnswerRows.of(SMALL, null, HUGE), -7, 0);
        Receipt read = ((Response.Acked) roundTrip(new Response.Acked(1, sent))).receipt();
        assertThat(read).usingRecursiveComparison().isEqualTo(sent);

        assertThat(read.answers().answer(0, "A")).isEqualTo(SMALL);
        assertThat(read.answers().has(1)).isFalse();
        assertThat(read.answers().answer(2, "B")).isEqualTo(HUGE);
    }

    private static Response roundTrip(Response response) {
        return ResponseCodec.read(3, new ByteReader(ResponseCodec.encode(response)));
    }

    private static Answer answer(String account, String equity, String requirement, Tag tag) {
        boolean odd = tag.epoch() % 2 == 1;
        return new Answer(
                account, new Margin(new BigDecimal(equity), new BigDecimal(requirement), odd, !odd), tag, 12, odd);
    }
}
