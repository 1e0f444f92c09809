package org.shortfall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Timing;
import org.shortfall.model.Version;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.wire.ReasonLists;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.RequestCodec;
import org.shortfall.protocol.wire.Response;
import org.shortfall.protocol.wire.ResponseCodec;
import org.shortfall.protocol.wire.Wire;
import org.shortfall.transport.Connection;
import org.shortfall.transport.MemoryConnection;

/** Keeps a connection to one node open, and knows its health. */
final class NodeLink {
    private static final long REDIAL_NS = MILLISECONDS.toNanos(100);
    private static final long REDIAL_IF_REFUSED_NS = SECONDS.toNanos(1);
    private static final String OTHER_CREDENTIALS =
            "it has other credentials than this node: restart every node with the new certificates and node.token";

    private final Context context;
    private final ShardRouter router;
    private final NodeConfig node;
    private final int member;
    private @Nullable Attempt attempt;
    private @Nullable ShortfallException refusal;
    private String problem;
    private boolean everLost;
    private long redialAtNs = System.nanoTime();
    private long pingedNs;

    NodeLink(Context context, ShardRouter router, NodeConfig node, int member) {
        this.context = context;
        this.router = router;
        this.node = node;
        this.member = member;
        this.problem = node.name() + " has not answered yet";
    }

    NodeConfig node() {
        return node;
    }

    /**
     * The latest version whose inputs the node has not failed to read on the present connection. Its shard follows no later
     * one, and would drop the dispensable fields of those at any node.
     */
    Version readsUpTo() {
        return attempt == null ? Version.CURRENT : attempt.readsUpTo;
    }

    void noteReadsUpTo(Version version) {
        if (attempt != null && attempt.readsUpTo.has(version)) {
            attempt.readsUpTo = version;
        }
    }

    /** Its place among the shard's links. */
    int member() {
        return member;
    }

    int bit() {
        return 1 << member;
    }

    boolean isOpen() {
        return attempt != null && attempt.health != null;
    }

    boolean isOpeningForTheFirstTime() {
        return !everLost && !isOpen();
    }

    /** A node in this very process can't have gone dark. It is only busy, and its gateway would add to that by moving away. */
    boolean isAnswering() {
        return isOpen() && (connection() instanceof MemoryConnection || !health().isSilent());
    }

    boolean isWell() {
        return isAnswering() && health().isServing();
    }

    boolean isWritable() {
        return isOpen() && connection().isWritable();
    }

    /** Whether the node has answered from this position or later, on the present connection. */
    boolean hasReached(long position) {
        return attempt != null && position <= attempt.reachedPosition;
    }

    void onAnswered(long position) {
        if (attempt != null) {
            attempt.reachedPosition = Math.max(attempt.reachedPosition, position);
        }
    }

    /** Only while it is open. */
    Health health() {
        return Objects.requireNonNull(Objects.requireNonNull(attempt).health);
    }

    /** Why the node turned this client away, if it did. */
    @Nullable
    ShortfallException refusal() {
        return refusal;
    }

    /** Its state, for a message about a call that got no answer. */
    String describe() {
        if (!isOpen()) {
            return problem;
        }
        if (!isAnswering()) {
            return node.name() + " is silent";
        }
        return node.name() + (isWell() ? " is serving" : " is catching up or has no leader");
    }

    void tick(long nowNs, long listenedNs, long oldestInputWaitNs, long pingIntervalNs) {
        if (attempt == null) {
            if (nowNs - redialAtNs >= 0) {
                attempt = new Attempt(nowNs);
                attempt.dial();
            }
        } else if (isOpen()) {
            health().listened(listenedNs, oldestInputWaitNs);
            if (health().isDead()) {
                attempt.lose(node.name() + " has stopped answering");
            } else if (nowNs - pingedNs >= pingIntervalNs) {
                pingedNs = nowNs;
                health().onPing();
                send(new Request.Ping(nowNs));
            }
        } else if (nowNs - attempt.startedNs > Timing.DEAD_NS) {
            attempt.lose(node.name() + " does not answer");
        }
    }

    void send(Request request) {
        if (connection() instanceof MemoryConnection ownNode
                && request instanceof Request.Submit submit
                && submit.body() instanceof Postings trades
                && trades.type().isTrades()) {
            // The node replaces the references, and the batch may yet have to go to another.
            ownNode.sendDecoded(
                    new Request.Submit(
                            submit.id(),
                            submit.batch(),
                            submit.oldest(),
                            submit.isWhole(),
                            submit.withAnswers(),
                            trades.withOwnReferences()),
                    trades.usualEncodedBytes());
        } else {
            connection().send(RequestCodec.encode(request));
        }
    }

    /** Tells the node the names behind those of {@code count} references that this connection has not carried yet. */
    void introduce(NameSpace space, int count, IntUnaryOperator refAt) {
        Attempt open = Objects.requireNonNull(attempt);
        BitSet known = open.introduced.get(space.index());
        if (space == NameSpace.INSTRUMENT
                && open.introducedIn != router.dictionary().generation()) {
            open.introducedIn = router.dictionary().generation();
            known.clear();
        }
        List<Integer> unknown = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int ref = refAt.applyAsInt(i);
            if (ref >= 0 && !known.get(ref)) {
                known.set(ref);
                unknown.add(ref);
            }
        }
        for (int from = 0; from < unknown.size(); from += Wire.MAX_NAMES_IN_FRAME) {
            List<Integer> refs = unknown.subList(from, Math.min(unknown.size(), from + Wire.MAX_NAMES_IN_FRAME));
            List<String> names = refs.stream()
                    .map(ref -> router.dictionary().name(space, ref))
                    .toList();
            send(new Request.Define(space, refs, names));
        }
    }

    void close() {
        if (attempt != null) {
            attempt.end();
        }
    }

    private Connection connection() {
        return Objects.requireNonNull(Objects.requireNonNull(attempt).connection);
    }

    /** One connection, from dialling to its end. What it hears after that is ignored. */
    private final class Attempt implements Connection.Listener {
        private final long startedNs;
        private final List<BitSet> introduced =
                NameSpace.ALL.stream().map(_ -> new BitSet()).toList();
        private @Nullable CompletableFuture<Connection> dialling;
        private @Nullable Connection connection;
        private @Nullable Health health;
        private ByteWriter parts = new ByteWriter(0);

        private long reachedPosition;
        private int introducedIn;
        private Version readsUpTo = Version.CURRENT;
        private boolean offeredToKeepReasons;
        private @Nullable ReasonLists keptReasons;

        Attempt(long startedNs) {
            this.startedNs = startedNs;
        }

        void dial() {
            dialling = context.dialer().dial(node, context.loop(), _ -> this);
            var _ = dialling.whenComplete((opened, failure) -> {
                if (failure != null) {
                    lose(String.valueOf(failure.getMessage()));
                } else {
                    connection = opened;
                    send(new Request.Hello(
                            context.options().apiToken(),
                            System.nanoTime(),
                            context.cluster().slots().version()));
                }
            });
        }

        @Override
        public void onMessage(byte[] message) {
            if (attempt == this) {
                onBytes();
                receive(new ByteReader(message));
            }
        }

        @Override
        public void onBytes() {
            if (health != null) {
                health.onBytes();
            }
        }

        @Override
        public void onWritable() {
            router.review();
        }

        @Override
        public void onClosed(String reason) {
            lose("the connection to " + node.name() + " ended: " + reason);
        }

        private void receive(ByteReader frame) {
            switch (decode(frame)) {
                case Response.ReasonsRenumbered _ -> keptReasons = new ReasonLists();
                case Response.Pong pong -> onPong(pong);
                case Response.Part part -> onPart(part);
                case Response.Failed(long id, var failure)
                when id == Wire.CONNECTION -> {
                    // A node's own credentials are refused only while they are being replaced, which is no fault of its
                    // callers.
                    boolean isOfNode = context.options().node() != null && failure.cause() == Failure.Cause.FORBIDDEN;
                    boolean turnedAway = health == null && failure.cause() != Failure.Cause.UNAVAILABLE && !isOfNode;
                    refusal = turnedAway ? ShortfallException.of(failure) : null;
                    lose(node.name() + " refused: " + (isOfNode ? OTHER_CREDENTIALS : failure.message()));
                }
                case Response response -> router.onResponse(NodeLink.this, response);
            }
        }

        /** After a crash most answers carry several reasons, and each frame would spell out the same ones. */
        private Response decode(ByteReader frame) {
            ReasonLists reasons = keptReasons == null ? new ReasonLists() : keptReasons;
            Response response = ResponseCodec.read(node.shard(), reasons, frame);
            if (!offeredToKeepReasons && reasons.hasReadAny()) {
                offeredToKeepReasons = true;
                send(new Request.KeepReasons());
            }
            return response;
        }

        private void onPong(Response.Pong pong) {
            context.sawGeneration(pong.generation());
            if (health == null) {
                health = new Health(pong, System.nanoTime());
                pingedNs = pong.clientNs();
                refusal = null;
                router.review();

            } else {
                boolean changed = health.isServing() != pong.serving();
                health.onPong(pong, System.nanoTime());
                if (changed) {
                    router.review();
                }
            }
        }

        private void onPart(Response.Part part) {
            parts.raw(part.bytes(), 0, part.bytes().length);
            if (part.last()) {
                ByteReader whole = new ByteReader(parts.array(), 0, parts.size());
                parts = new ByteWriter(0);
                receive(whole);
            }
        }

        void lose(String why) {
            if (attempt == this) {
                end();
                problem = why;
                everLost = true;
                redialAtNs = System.nanoTime() + (refusal == null ? REDIAL_NS : REDIAL_IF_REFUSED_NS);
                router.onLost(NodeLink.this, health != null && !health.isServing());
            }
        }

        void end() {
            attempt = null;
            if (connection != null) {
                connection.close();
            } else if (dialling != null) {
                dialling.cancel(false);
            }
        }
    }
}
