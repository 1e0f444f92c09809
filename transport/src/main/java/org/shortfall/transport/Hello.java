package org.shortfall.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.UUID;

/**
 * The first frame in each direction of every socket. The accepting end may answer with a refusal instead.
 *
 * @param from the sender's member number, or {@link #CLIENT}
 * @param to the receiver's
 * @param lane which of the sockets between two peers this is. A client gives 0 or {@link #PROVES_ONLY_HOST}
 * @param session names the sender's end of a link between peers, and changes whenever that end starts afresh
 * @param peerSession the receiver's session as the sender knows it, or 0
 */
record Hello(UUID cluster, int shard, int from, int to, int lane, long session, long peerSession) {
    static final int CLIENT = -1;

    /** The caller shows a node's key only to prove where it is, and asks to be judged by its token. */
    static final int PROVES_ONLY_HOST = 1;

    static final int VERSION = 7;
    private static final int GREETING = 0x53484f52;
    private static final int REFUSAL = 0x53484e4f;
    private static final int BYTES = 48;

    Hello reply(long ownSession) {
        return new Hello(cluster, shard, to, from, lane, ownSession, session);
    }

    /** Checks that this was meant for the given member. */
    void requireAddressedTo(UUID ownCluster, int ownShard, int member) throws ProtocolException {
        if (!cluster.equals(ownCluster)) {
            throw new ProtocolException(
                    cluster.getMostSignificantBits() == ownCluster.getMostSignificantBits()
                            ? "the two ends' cluster.toml files list different witnesses for shard " + ownShard
                            : "the caller belongs to another cluster, " + cluster);
        }
        if (shard != ownShard || to != member) {
            throw new ProtocolException("the caller wants member %d of shard %d, but this is member %d of shard %d"
                    .formatted(to, shard, member, ownShard));
        }
    }

    byte[] encode() {
        return ByteBufUtil.getBytes(Unpooled.buffer(BYTES)
                .writeInt(GREETING)
                .writeInt(VERSION)
                .writeLong(cluster.getMostSignificantBits())
                .writeLong(cluster.getLeastSignificantBits())
                .writeShort(shard)
                .writeShort(from)
                .writeShort(to)
                .writeShort(lane)
                .writeLong(session)
                .writeLong(peerSession));
    }

    static byte[] refusal(String reason) {
        return ByteBufUtil.getBytes(Unpooled.buffer().writeInt(REFUSAL).writeBytes(reason.getBytes(UTF_8)));
    }

    static Hello decode(ByteBuf frame) throws ProtocolException {
        int kind = frame.isReadable(2 * Integer.BYTES) ? frame.readInt() : 0;
        if (kind == REFUSAL) {
            throw new ProtocolException("turned away: " + frame.toString(UTF_8));
        }
        if (kind != GREETING) {
            throw new ProtocolException("the first frame is not a Shortfall greeting");
        }
        int version = frame.readInt();
        if (version != VERSION) {
            throw new ProtocolException("link protocol version " + version + " can't talk to version " + VERSION);
        }
        if (frame.writerIndex() != BYTES) {
            throw new ProtocolException("the greeting has " + frame.writerIndex() + " bytes, not " + BYTES);
        }
        return new Hello(
                new UUID(frame.readLong(), frame.readLong()),
                frame.readShort(),
                frame.readShort(),
                frame.readShort(),
                frame.readShort(),
                frame.readLong(),
                frame.readLong());
    }
}
