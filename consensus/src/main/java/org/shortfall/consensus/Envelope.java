package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Ack;
import org.shortfall.consensus.Message.Append;
import org.shortfall.consensus.Message.Chunk;
import org.shortfall.consensus.Message.ChunkRequest;
import org.shortfall.consensus.Message.Claim;
import org.shortfall.consensus.Message.Heartbeat;
import org.shortfall.consensus.Message.Hello;
import org.shortfall.consensus.Message.HistoryQuery;
import org.shortfall.consensus.Message.HistoryReply;
import org.shortfall.consensus.Message.NewEra;
import org.shortfall.consensus.Message.Notice;
import org.shortfall.consensus.Message.PreVote;
import org.shortfall.consensus.Message.Provenance;
import org.shortfall.consensus.Message.SnapshotOffer;
import org.shortfall.consensus.Message.SnapshotWanted;
import org.shortfall.consensus.Message.Stage;
import org.shortfall.consensus.Message.Vote;
import org.shortfall.consensus.Message.VoteScope;

/**
 * A message as it is on the wire. The first byte holds the format's version and the message's kind.
 *
 * @param linkId names the boots of both sender and recipient
 * @param steps null in a heartbeat, and for a recipient that reads only the plain format
 * @param stamps null if the steps are, for a recipient of release 0.6.0, and in most messages of a stream
 */
record Envelope(
        long linkId,
        long term,
        @Nullable Steps steps,
        @Nullable Stamps stamps,
        Message message) {
    private static final int VERSION = 2;
    private static final int VERSION_WITH_STEPS = 3;
    private static final int VERSION_WITH_STAMPS = 4;

    Envelope(long linkId, long term, Message message) {
        this(linkId, term, null, null, message);
    }

    List<byte[]> encode() {
        WireWriter out = switch (message) {
            case Hello m -> writeHello(m);
            case PreVote m ->
                writeClaim(
                        head(1).numbers(
                                        m.forTerm(),
                                        m.logEnd().term(),
                                        m.logEnd().index())
                                .choice(m.trust())
                                .flag(m.standing())
                                .flag(m.willing()),
                        m.claim());
            case Vote m ->
                writeScope(
                        head(2).numbers(m.logEnd().term(), m.logEnd().index(), m.commitIndex())
                                .choice(m.trust()),
                        m.scope());
            case Append m -> writeAppend(head(3), m);
            case Notice m -> head(4).numbers(m.commitIndex(), m.durableIndex());
            case Heartbeat m ->
                head(5).numbers(m.notice().commitIndex(), m.notice().durableIndex())
                        .numbers(m.barrierIndex(), m.stamp(), m.echoedStamp(), m.readIndex());
            case SnapshotOffer(Snapshot snapshot, long baseIndex) ->
                writeMode(
                        head(6).numbers(
                                        snapshot.index(),
                                        snapshot.term(),
                                        snapshot.position(),
                                        snapshot.sizeBytes(),
                                        baseIndex),
                        snapshot.mode());
            case Ack m ->
                head(7).numbers(m.stamp(), m.echoedStamp(), m.matchIndex(), m.durableIndex(), m.gapEnd(), m.pass())
                        .choice(m.stage())
                        .flag(m.wantsReply());
            case ChunkRequest m -> head(8).numbers(m.snapshotIndex(), m.offset(), m.length());
            case SnapshotWanted m -> head(10).numbers(m.afterIndex());
            case HistoryQuery(LogEnd committed) -> head(11).numbers(committed.term(), committed.index());
            case HistoryReply m -> head(12).flag(m.shared());
            case NewEra _ -> head(13);
            case SiteMessage m -> m.writeTo(head(15));
            case Chunk m -> head(9).numbers(m.snapshotIndex(), m.offset()).bytes(m.bytes());
        };
        return out.parts();
    }

    static Envelope decode(ByteBuffer bytes) {
        WireReader in = new WireReader(bytes, "sequencer message");
        boolean hasStamps = in.isOfVersion(VERSION_WITH_STAMPS);
        boolean hasSteps = hasStamps || in.isOfVersion(VERSION_WITH_STEPS);
        int kind = in.kind(version(hasSteps, hasStamps));
        return in.finish(new Envelope(
                in.id(),
                in.number(),
                hasSteps ? new Steps(in.number(), in.number()) : null,
                hasStamps ? Stamps.read(in) : null,
                readMessage(kind, in)));
    }

    private static int version(boolean hasSteps, boolean hasStamps) {
        return hasStamps ? VERSION_WITH_STAMPS : hasSteps ? VERSION_WITH_STEPS : VERSION;
    }

    private WireWriter head(int kind) {
        WireWriter out = new WireWriter(version(steps != null, stamps != null))
                .kind(kind)
                .id(linkId)
                .numbers(term);
        if (steps != null) {
            out.numbers(steps.ofSender(), steps.ofRecipient());
        }
        return stamps == null ? out : stamps.writeTo(out);
    }

    private WireWriter writeHello(Hello hello) {
        Provenance provenance = hello.provenance();
        WireWriter out = head(provenance == null ? 0 : 14)
                .id(hello.boot())
                .id(hello.nonce())
                .id(hello.echoedNonce())
                .flag(hello.asking())
                .choice(hello.trust())
                .flag(hello.able());
        writePairState(out, hello.pairState());
        if (provenance == null) {
            return out;
        }
        Fences fences = provenance.fences();
        fences.writeTo(out)
                .numbers(provenance.logEra())
                .flag(provenance.settled())
                .flag(provenance.synced());
        return writeMode(fences.writeWitnessesTo(out), provenance.mode());
    }

    private static Provenance readProvenance(WireReader in) {
        Fences fences = Fences.read(in);
        long logEra = in.number();
        boolean settled = in.flag();
        boolean synced = in.flag();
        return new Provenance(fences.withWitnessesFrom(in), logEra, settled, synced, readMode(in));
    }

    private static SiteMode readMode(WireReader in) {
        return in.hasMore() ? SiteMode.read(in) : SiteMode.INITIAL;
    }

    private static WireWriter writePairState(WireWriter out, PairState pairState) {
        LogEnd offer = pairState.offer();
        out.numbers(pairState.serial()).flag(offer != null);
        if (offer != null) {
            out.numbers(offer.term(), offer.index());
        }
        return out.numbers(pairState.seenSerial())
                .flag(pairState.vouches())
                .flag(pairState.leavesOut())
                .flag(pairState.missesThird());
    }

    private static WireWriter writeClaim(WireWriter out, @Nullable Claim claim) {
        return claim == null ? out : claim.mode().writeTo(out).flag(claim.isOverridden());
    }

    private static WireWriter writeScope(WireWriter out, @Nullable VoteScope scope) {
        if (scope != null) {
            scope.boots().forEach(writeClaim(out, scope.claim())::id);
            scope.fences().forEach(out::numbers);
        }
        return out;
    }

    private static WireWriter writeMode(WireWriter out, SiteMode mode) {
        return mode.equals(SiteMode.INITIAL) ? out : mode.writeTo(out);
    }

    static WireWriter writeAppend(WireWriter out, Append append) {
        out.numbers(append.previous().term(), append.previous().index(), append.commitIndex(), append.pass());
        for (Entry entry : append.entries()) {
            if (entry.newMode() != null) {
                // No entry has term 0, so that marks a mode.
                entry.newMode().writeTo(out.numbers(0));
            }
            out.numbers(entry.term()).bytes(entry.payload());
        }
        return out;
    }

    private static Message readMessage(int kind, WireReader in) {
        return switch (kind) {
            case 0, 14 ->
                new Hello(
                        in.id(),
                        in.id(),
                        in.id(),
                        in.flag(),
                        in.choice(Trust.values()),
                        in.flag(),
                        readPairState(in),
                        kind == 0 ? null : readProvenance(in));
            case 1 ->
                new PreVote(
                        in.number(),
                        readLogEnd(in),
                        in.choice(Trust.values()),
                        in.flag(),
                        in.flag(),
                        in.hasMore() ? readClaim(in) : null);
            case 2 ->
                new Vote(readLogEnd(in), in.number(), in.choice(Trust.values()), in.hasMore() ? readScope(in) : null);
            case 3 -> readAppend(in);
            case 4 -> readNotice(in);
            case 5 -> new Heartbeat(readNotice(in), in.number(), in.number(), in.number(), in.number());
            case 6 -> readOffer(in);
            case 7 ->
                new Ack(
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number(),
                        in.number(),
                        in.choice(Stage.values()),
                        in.flag());
            case 8 -> new ChunkRequest(in.number(), in.number(), in.number());
            case 9 -> new Chunk(in.number(), in.number(), in.bytes());
            case 10 -> new SnapshotWanted(in.number());
            case 11 -> new HistoryQuery(readLogEnd(in));
            case 12 -> new HistoryReply(in.flag());
            case 13 -> new NewEra();
            case 15 -> SiteMessage.read(in);
            default -> throw in.malformed("unknown kind " + kind);
        };
    }

    private static PairState readPairState(WireReader in) {
        return new PairState(
                in.number(), in.flag() ? readLogEnd(in) : null, in.number(), in.flag(), in.flag(), in.flag());
    }

    private static LogEnd readLogEnd(WireReader in) {
        return new LogEnd(in.number(), in.number());
    }

    private static Notice readNotice(WireReader in) {
        return new Notice(in.number(), in.number());
    }

    private static Claim readClaim(WireReader in) {
        return new Claim(SiteMode.read(in), in.flag());
    }

    private static VoteScope readScope(WireReader in) {
        return new VoteScope(
                readClaim(in),
                Stream.generate(in::id).limit(Quorum.NINE).toList(),
                Stream.generate(in::number).limit(Quorum.NINE).toList());
    }

    private static SnapshotOffer readOffer(WireReader in) {
        long index = in.number();
        long term = in.number();
        long position = in.number();
        long sizeBytes = in.number();
        long baseIndex = in.number();
        return new SnapshotOffer(new Snapshot(index, term, position, sizeBytes, readMode(in)), baseIndex);
    }

    static Append readAppend(WireReader in) {
        LogEnd previous = readLogEnd(in);
        long commitIndex = in.number();
        long pass = in.number();
        List<Entry> entries = new ArrayList<>();
        while (in.hasMore()) {
            long termOrMark = in.number();
            SiteMode mode = termOrMark == 0 ? SiteMode.read(in) : null;
            long term = mode == null ? termOrMark : in.number();
            entries.add(new Entry(previous.index() + entries.size() + 1, term, in.bytes(), mode));
        }
        return new Append(previous, commitIndex, pass, entries);
    }
}
