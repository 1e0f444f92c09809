package org.shortfall.transport.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.transport.bundle.SimulatedLink.MS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BundleTest {
    private static final Shape BULK = new Shape(16, true, 2 << 20, 1 << 20, 0);
    private static final Shape THRIFTY = new Shape(16, true, 2 << 20, 1 << 20, MS);
    private static final Shape URGENT = new Shape(4, false, 1 << 20, 60_000, 0);

    static IntStream seeds() {
        return IntStream.range(0, 120);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyMessageArrivesOnceWhateverTheLanesDo(int seed) {
        Random random = new Random(seed);
        boolean ordered = seed % 3 != 0;
        Shape shape =
                new Shape(1 + random.nextInt(16), ordered, 300_000, ordered ? 200_000 : 60_000, seed % 5 * MS / 2);
        SimulatedLink link = new SimulatedLink(shape, seed % 2 == 0 ? 2 * MS : 35 * MS);
        List<ByteBuf> taken = new ArrayList<>();
        for (int step = 0; step < 1000; step++) {
            byte[] message = new byte[random.nextInt(1 + (shape.maxMessageBytes() >> random.nextInt(20)))];
            random.nextBytes(message);
            if (link.sending.offer(inParts(message, random))) {
                taken.add(Unpooled.wrappedBuffer(message));
            }
            int lane = random.nextInt(shape.lanes());
            switch (random.nextInt(40)) {
                case 0 -> link.replace(lane);
                case 1 -> link.stall(lane, random.nextInt(400) * MS);
                case 2 -> link.stallReceipts(lane, random.nextInt(400) * MS);
                default -> link.run(random.nextInt(3) * MS);
            }
        }
        link.run(1500 * MS);

        List<ByteBuf> arrived =
                link.arrivals.stream().map(SimulatedLink.Arrival::message).toList();
        assertThat(ordered ? arrived : arrived.stream().sorted().toList())
                .isEqualTo(ordered ? taken : taken.stream().sorted().toList());
        assertThat(link.sending.isHalfEmpty()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6})
    void aSegmentSentWhileOneLaneWasLeftIsNotRebuiltFromOthers(int count) {
        SimulatedLink link = warm(new Shape(2, true, 2 << 20, 1 << 20, MS), 36 * MS);
        link.arrivals.clear();
        link.stall(0, 30 * MS);
        List<Integer> sent = IntStream.rangeClosed(0, count).boxed().toList();
        for (int number : sent) {
            if (number == 2) {
                link.close(1);
            } else if (number == 3) {
                link.replace(1);
            }
            link.sending.offer(
                    Outgoing.of(List.of(ByteBuffer.allocate(4).putInt(number).array())));
            link.run(MS / 4);
        }
        link.run(500 * MS);
        assertThat(link.arrivals).map(arrival -> arrival.message().getInt(0)).isEqualTo(sent);
    }

    @Test
    void aStalledLaneDelaysNothingOnAShortLink() {
        SimulatedLink link = warm(BULK, 2 * MS);
        link.stall(3, 200 * MS);
        assertThat(longestWaitNs(link)).isEqualTo(MS);
    }

    @Test
    void aCopyThatWaitsSharesTheNextSegmentsPacket() {
        SimulatedLink eager = warm(BULK, 2 * MS);
        SimulatedLink link = warm(THRIFTY, 2 * MS);
        assertThat(eager.flushes - link.flushes).isGreaterThan(900);
        link.stall(3, 200 * MS);
        assertThat(longestWaitNs(link)).isEqualTo(MS + MS / 2);
    }

    @Test
    void aCopyWaitsNoLongerThanItsLimit() {
        SimulatedLink link = warm(THRIFTY, 2 * MS);
        // Segments and their copies take the lanes by turns, so one of these two holds up a segment.
        link.stall(3, 400 * MS);
        link.stall(8, 400 * MS);
        for (int i = 0; i < THRIFTY.lanes(); i++) {
            link.arrivals.clear();
            link.sending.offer(Outgoing.of(List.of(new byte[100])));
            link.run(2 * MS + MS / 4);
            assertThat(link.arrivals).hasSize(1);
            link.run(MS);
        }
    }

    @Test
    void aCopyOnAQuietLinkDoesNotWait() {
        SimulatedLink link = warm(THRIFTY, 36 * MS);
        link.stall(3, 2000 * MS);
        link.stall(8, 2000 * MS);
        for (int i = 1; i <= THRIFTY.lanes(); i++) {
            link.arrivals.clear();
            link.sending.offer(Outgoing.of(List.of(new byte[100])));
            link.run(18 * MS + MS / 4);
            assertThat(link.arrivals).hasSize(1);
        }
    }

    @Test
    void aStreamTooHeavyToCopyStillHasEverySegmentCovered() {
        SimulatedLink link = warm(THRIFTY, 2 * MS);
        longestWaitNs(link, 8_000);
        link.stall(3, 200 * MS);
        link.sentBytes = 0;
        assertThat(longestWaitNs(link, 8_000)).isLessThanOrEqualTo(2 * MS);
        assertThat(link.sentBytes).isLessThan(1000 * 8_000 * 7 / 4);
    }

    @Test
    void aStreamOfAnyRateIsCoveredWhileThePathHasRoom() {
        SimulatedLink link = warm(new Shape(64, true, 16 << 20, 1 << 20, MS), 36 * MS);
        longestWaitNs(link, 22_000);
        link.stall(3, 200 * MS);
        link.sentBytes = 0;
        assertThat(longestWaitNs(link, 22_000)).isLessThanOrEqualTo(21 * MS);
        assertThat(link.sentBytes).isLessThan(1000 * 22_000 * 4 / 3);
    }

    @Test
    void aPathThatIsFullCarriesLittleTwiceAndKeepsAShortQueue() {
        SimulatedLink link = warm(new Shape(16, true, 16 << 20, 1 << 20, MS), 36 * MS);
        link.bytesPerMs = 40_000;
        link.arrivals.clear();
        LongSummaryStatistics roundTripsNs = new LongSummaryStatistics();
        for (int ms = 0; ms < 2000; ms++) {
            link.sending.offer(Outgoing.of(List.of(new byte[60_000])));
            link.run(MS);
            roundTripsNs.accept(link.sending.roundTripNs());
        }
        assertThat(link.arrivals.size() * 60_000L).isGreaterThan(2000 * link.bytesPerMs * 9 / 10);
        assertThat(roundTripsNs.getAverage()).isLessThan(76.0 * MS);
        assertThat(roundTripsNs.getMax()).isLessThan(100 * MS);
    }

    @Test
    void aDelayOnEveryLaneIsNoReasonToSendAgain() {
        SimulatedLink link = warm(THRIFTY, 2 * MS);
        link.sentBytes = 0;
        longestWaitNs(link);
        long usualBytes = link.sentBytes;
        link.sentBytes = 0;
        IntStream.range(0, THRIFTY.lanes()).forEach(lane -> link.stall(lane, 20 * MS));
        longestWaitNs(link);
        assertThat(link.sentBytes).isLessThan(usualBytes + 2500);
    }

    @Test
    void aStalledLaneDelaysNoUrgentMessageOnALongLink() {
        SimulatedLink link = warm(URGENT, 36 * MS);
        link.stall(1, 200 * MS);
        assertThat(longestWaitNs(link)).isEqualTo(18 * MS);
    }

    @Test
    void onALongLinkParityCoversAStalledLaneForAThirdMoreBytes() {
        SimulatedLink link = warm(THRIFTY, 36 * MS);
        link.stall(3, 200 * MS);
        link.sentBytes = 0;
        assertThat(longestWaitNs(link)).isLessThanOrEqualTo(21 * MS);
        assertThat(link.sentBytes).isLessThan(1000 * 2500 * 4 / 3);
    }

    @Test
    void whatIsStuckOnTwoLanesIsSentAgainLongBeforeTheyRecover() {
        SimulatedLink link = warm(BULK, 2 * MS);
        IntStream.range(3, 6).forEach(lane -> link.stall(lane, 200 * MS));
        assertThat(longestWaitNs(link)).isBetween(2 * MS, 12 * MS);
    }

    @Test
    void aFullWindowRefusesUntilTheOtherEndHasCaughtUp() {
        SimulatedLink link = new SimulatedLink(BULK, 2 * MS);
        IntStream.range(0, BULK.lanes()).forEach(lane -> link.stall(lane, 1000 * MS));
        int taken = 0;
        while (link.sending.offer(Outgoing.of(List.of(new byte[100_000])))) {
            taken++;
            link.run(MS);
        }
        assertThat(taken).isEqualTo(21);
        link.run(900 * MS);
        assertThat(link.sending.isHalfEmpty()).isFalse();
        assertThat(link.sending.stalledNs(0, link.nowNs)).isGreaterThan(800 * MS);

        link.run(200 * MS);
        assertThat(link.arrivals).hasSize(taken);
        assertThat(link.sending.isHalfEmpty()).isTrue();
    }

    @Test
    void aQuietLaneIsNotStalled() {
        SimulatedLink link = new SimulatedLink(URGENT, 36 * MS);
        link.run(5000 * MS);
        assertThat(link.sending.stalledNs(2, link.nowNs)).isLessThan(50 * MS);
    }

    @Test
    void refusesAMessagePastTheLimit() {
        SimulatedLink link = new SimulatedLink(BULK, 2 * MS);
        ByteBuf frame = Unpooled.buffer().writeLong(1).writeBoolean(false);
        Payload.segment(0, ByteBuffer.allocate(4).putInt(Integer.MAX_VALUE).array())
                .write(frame);
        assertThatThrownBy(() -> link.receiving.receive(0, frame, 1)).hasMessageContaining("outside the limit");
    }

    private static Outgoing inParts(byte[] message, Random random) {
        int cut = random.nextInt(message.length + 1);
        return Outgoing.of(List.of(Arrays.copyOf(message, cut), Arrays.copyOfRange(message, cut, message.length)));
    }

    private static SimulatedLink warm(Shape shape, long roundTripNs) {
        SimulatedLink link = new SimulatedLink(shape, roundTripNs);
        longestWaitNs(link);
        return link;
    }

    private static long longestWaitNs(SimulatedLink link) {
        return longestWaitNs(link, 2500);
    }

    /** Sends 1,000 messages, two a millisecond. */
    private static long longestWaitNs(SimulatedLink link, int messageBytes) {
        link.arrivals.clear();
        for (int i = 0; i < 1000; i++) {
            assertThat(link.sending.offer(Outgoing.of(List.of(ByteBuffer.allocate(messageBytes)
                            .putLong(link.nowNs)
                            .array()))))
                    .isTrue();
            link.run(MS / 2);
        }
        link.run(100 * MS);
        assertThat(link.arrivals).hasSize(1000);
        return link.arrivals.stream()
                .mapToLong(arrival -> arrival.atNs() - arrival.message().getLong(0))
                .max()
                .orElseThrow();
    }
}
