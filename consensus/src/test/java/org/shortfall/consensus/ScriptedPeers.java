package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.shortfall.consensus.Message.Hello;

/** Plays the two peers of voter A by hand, for orders of events that random runs hardly ever reach. */
final class ScriptedPeers implements Host {
    final Sequencer sequencer;

    private final Hello[] greetings = new Hello[Quorum.NINE];
    private final long[] toldDurable = new long[Quorum.NINE];
    private final Map<Integer, List<Message>> sent = new HashMap<>();
    private long lastWrite;
    private long nowNs;

    /** Starts A on a disk with these records, and has both peers greet it in the given term. */
    ScriptedPeers(long term, LogRecord... records) {
        this(records);
        for (int peer : List.of(SimCluster.B, SimCluster.C)) {
            deliver(
                    peer,
                    term,
                    new Hello(peer, 0, greetings[peer].nonce(), false, Trust.VERIFIED, true, PairState.NONE));
        }
    }

    /** Starts A, which has yet to meet its peers. */
    ScriptedPeers(LogRecord... records) {
        this(SimCluster.PRIORITIES, records);
    }

    ScriptedPeers(List<Integer> priorities, LogRecord... records) {
        StartState start = new StartState(Snapshot.NONE);
        for (LogRecord record : records) {
            start.accept(ByteBuffer.wrap(record.encode()));
        }
        Settings settings = Settings.of(SimCluster.A, priorities, 0);
        sequencer = new Sequencer(settings, DiskState.INTACT, start, new SplittableRandom(0), this, nowNs);
        sequencer.tick(nowNs);
    }

    /** The handshake with a peer, up to where A knows its boot but has admitted no greeting. */
    void introduce(int peer) {
        introduce(peer, false);
    }

    void introduce(int peer, boolean hasHeardAnEarlierBoot) {
        Hello hello = new Hello(
                peer, 0, greetings[peer].nonce(), !hasHeardAnEarlierBoot, Trust.VERIFIED, false, PairState.NONE);
        sequencer.onMessage(peer, ByteBuffer.wrap(WireWriter.join(new Envelope(0, 0, hello).encode())), ++nowNs);
    }

    /** The peer's next boot makes itself known, and says no more. */
    void restart(int peer) {
        Hello hello = new Hello(peer + 10, 0, greetings[peer].nonce(), true, Trust.UNVERIFIED, false, PairState.NONE);
        sequencer.onMessage(peer, ByteBuffer.wrap(WireWriter.join(new Envelope(0, 0, hello).encode())), ++nowNs);
    }

    <T extends Message> List<T> sentTo(int peer, Class<T> kind) {
        return sent.get(peer).stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    long toldDurableIndex(int peer) {
        return toldDurable[peer];
    }

    void greet(int from, long term, PairState pairState) {
        deliver(from, term, new Hello(from, 0, 0, false, Trust.VERIFIED, true, pairState));
    }

    /** What A last told this peer. */
    PairState pairStateFor(int peer) {
        return greetings[peer].pairState();
    }

    /** Delivers a message, and then syncs the disk. A peer's boot id is its number. */
    void deliver(int from, long term, Message message) {
        byte[] bytes = WireWriter.join(new Envelope(Link.linkId(from, greetings[from].boot()), term, message).encode());
        sequencer.onMessage(from, ByteBuffer.wrap(bytes), ++nowNs);
        for (long synced = 0; synced < lastWrite; ) {
            synced = lastWrite;
            sequencer.onPersisted(synced, ++nowNs);
        }
    }

    void waitMs(int ms) {
        for (int passed = 0; passed < ms; passed++) {
            nowNs += AwakeClock.MS;
            sequencer.tick(nowNs);
        }
    }

    @Override
    public void send(int to, List<byte[]> parts, boolean urgent) {
        Message message =
                Envelope.decode(ByteBuffer.wrap(WireWriter.join(parts))).message();
        sent.computeIfAbsent(to, _ -> new ArrayList<>()).add(message);
        switch (message) {
            case Hello hello -> greetings[to] = hello;
            case Message.Heartbeat heartbeat ->
                toldDurable[to] = heartbeat.notice().durableIndex();
            default -> {}
        }
    }

    @Override
    public void write(long writeNumber, byte[] record, long entryIndex) {
        lastWrite = writeNumber;
    }

    @Override
    public void onLeaderChanged(int leader, long term) {}

    @Override
    public void onReadConfirmed(long ticket, long index) {}

    @Override
    public void readChunk(ChunkRead read) {}

    @Override
    public void writeChunk(Snapshot snapshot, long offset, byte[] bytes) {}

    @Override
    public void installSnapshot(Snapshot snapshot) {}

    @Override
    public void onHistoryGivenUp() {
        throw new AssertionError("no script has a recovery");
    }

    @Override
    public void onReplaced() {
        throw new AssertionError("no script replaces this voter");
    }

    @Override
    public void onEvent(String description) {}
}
