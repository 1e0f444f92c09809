package org.shortfall.client;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Envelope;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.wire.Wire;
import org.shortfall.transport.Dialer;
import org.shortfall.transport.NetworkLoop;

/** What the parts of one client share. This is safe on any thread; unless they say otherwise, they run on its loop. */
final class Context {
    private final ClientOptions options;
    private final long timeoutNs;
    private final Dialer dialer;
    private final NetworkLoop loop;
    private final Dictionary dictionary = new Dictionary(Wire.MAX_NAMES);
    private final LatestAnswers latest = new LatestAnswers();
    private final ListedAnswers listed;
    private final Token emptyToken;
    private final AtomicReference<Token> token;
    /** For each shard, the newest position that was read with a stale answer allowed. */
    private final long[] unconfirmed;

    private int generation;

    /** When a token was last observed that left a shard unconfirmed. */
    private volatile long unconfirmedNs = System.nanoTime();

    Context(ClientOptions options) {
        ClusterConfig cluster = options.folder().config();
        this.options = options;
        timeoutNs = options.timeout().toNanos();
        dialer = cluster.tls() && options.folder().isAdminToken(options.apiToken())
                ? Dialer.ofAdministrator(options.folder(), options.site())
                : new Dialer(options.folder(), options.site(), options.node());
        loop = new NetworkLoop("shortfall-client-" + options.site());
        listed = new ListedAnswers(latest, dictionary, loop, timeoutNs);
        emptyToken = Token.empty(cluster.id().toString(), cluster.shardCount());
        token = new AtomicReference<>(emptyToken);
        unconfirmed = new long[cluster.shardCount()];
    }

    ClientOptions options() {
        return options;
    }

    ClusterConfig cluster() {
        return options.folder().config();
    }

    long timeoutNs() {
        return timeoutNs;
    }

    Dialer dialer() {
        return dialer;
    }

    NetworkLoop loop() {
        return loop;
    }

    /** Only for the loop. */
    Dictionary dictionary() {
        return dictionary;
    }

    /** Only for the loop: the latest that any node has told of. */
    int generation() {
        return generation;
    }

    void sawGeneration(int told) {
        generation = Math.max(generation, told);
    }

    /** Only for the loop. */
    LatestAnswers latest() {
        return latest;
    }

    ListedAnswers listed() {
        return listed;
    }

    Token emptyToken() {
        return emptyToken;
    }

    Token token() {
        return Objects.requireNonNull(token.get());
    }

    void observe(Token other) {
        Token given = emptyToken.merge(other);
        if (IntStream.rangeClosed(1, cluster().shardCount()).anyMatch(given::isUnconfirmed)) {
            synchronized (token) {
                unconfirmedNs = System.nanoTime();
                token.accumulateAndGet(given, Token::merge);
            }
        } else {
            token.accumulateAndGet(given, Token::merge);
        }
    }

    /** A read that might have been stale has settled its token's check with the leader, unless its node was out of touch. */
    void saw(Envelope envelope, Gate gate, long callBeganNs) {
        boolean wasChecked = gate.mode() == Gate.Mode.STALE_OK && gate.position() > 0 && !envelope.isOutOfTouch();
        saw(
                envelope.tag().shard(),
                wasChecked ? Gate.CONFIRMED : gate,
                envelope.tag().position(),
                callBeganNs);
    }

    /** A check with the leader covers only the tokens that were observed before its call began. */
    void saw(int shard, Gate gate, long position, long callBeganNs) {
        saw(shard, gate, position);
        if (gate.mode() == Gate.Mode.CONFIRMED && position > 0) {
            synchronized (token) {
                if (callBeganNs - unconfirmedNs > 0) {
                    token.updateAndGet(own -> own.confirmed(shard));
                }
            }
        }
    }

    void saw(int shard, long position) {
        token.updateAndGet(own -> own.including(shard, Math.max(position, unconfirmed[shard - 1])));
    }

    /**
     * Adds a read's position to the client's token. If the read allowed a stale answer, that waits until the token has
     * seen the shard: the position may be old, and would let the next read skip its check with the leader.
     */
    void saw(int shard, Gate gate, long position) {
        if (gate.mode() != Gate.Mode.STALE_OK || token().position(shard) > 0) {
            saw(shard, position);
        } else {
            unconfirmed[shard - 1] = Math.max(unconfirmed[shard - 1], position);
        }
    }

    /** The token that a read must follow. Refuses one of another cluster. */
    Token floor(Consistency consistency) {
        return consistency.floor(token(), emptyToken);
    }
}
