package org.shortfall.node.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.Access;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.IssueToken;
import org.shortfall.model.RevokeToken;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AnswerRows;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.ShardService;
import org.shortfall.protocol.wire.Request;
import org.shortfall.protocol.wire.RequestCodec;
import org.shortfall.protocol.wire.Response;
import org.shortfall.protocol.wire.Wire;
import org.shortfall.transport.Connection;

/** One client connection, on its loop: the greeting, heartbeats, and the decoding of calls. */
final class Session implements Connection.Listener {
    /** Even an idle client pings every second, so one that says nothing for this long is gone. */
    private static final long SILENCE_NS = SECONDS.toNanos(15);

    /** Nothing longer is parsed for a caller that has shown no token. */
    private static final int MAX_HELLO_BYTES = 1024;

    private static final String NODES = "the cluster's nodes";

    // These two say "unavailable" and not "invalid", because nothing is wrong with the client's inputs.
    private static final Failure EARLIER_TABLE = Failure.unavailable(
            "the cluster has been given more shards: open the client again, with its new cluster.toml");
    private static final Failure LATER_TABLE =
            Failure.unavailable("this node does not have the cluster's new cluster.toml yet");

    private final Connection connection;
    private final ShardService service;
    private final Access access;
    private final Translator translator;
    private final Executor streamEncoder;
    private final Outbox outbox;
    private final Postings fills = new Postings(Postings.Type.FILLS, 0);
    private final Future<?> watchdog;
    private @Nullable Calls calls;
    private boolean heard;
    private boolean hasLaterTable;

    Session(Connection connection, ShardService service, Access access, Translator translator, Executor streamEncoder) {
        this.connection = connection;
        this.service = service;
        this.access = access;
        this.translator = translator;
        this.streamEncoder = streamEncoder;
        outbox = new Outbox(connection, () -> service.slotsVersion() <= translator.slotsVersion());
        watchdog = connection.loop().every(SILENCE_NS, this::closeIfSilent);
    }

    @Override
    public void onMessage(byte[] message) {
        heard = true;
        ByteReader in = new ByteReader(message);
        long id = Wire.CONNECTION;
        try {
            if (calls == null) {
                greet(in);
            } else {
                id = RequestCodec.readId(in);
                handle(RequestCodec.read(id, in, fills), message.length, calls);
            }
        } catch (InvalidInputException e) {
            refuse(id, Failure.invalid(String.valueOf(e.getMessage())));
        }
    }

    @Override
    public void onDecoded(Object message, int sizeBytes) {
        heard = true;
        Request request = (Request) message;
        try {
            handle(request, sizeBytes, Objects.requireNonNull(calls));
        } catch (InvalidInputException e) {
            refuse(request.id(), Failure.invalid(String.valueOf(e.getMessage())));
        }
    }

    @Override
    public void onWritable() {
        outbox.sendParts();
    }

    @Override
    public void onClosed(String reason) {
        watchdog.cancel(false);
        translator.close();
        if (calls != null) {
            calls.close();
        }
    }

    private void greet(ByteReader in) {
        if (in.remaining() > MAX_HELLO_BYTES
                || !(RequestCodec.read(RequestCodec.readId(in), in) instanceof Request.Hello hello)) {
            throw new InvalidInputException("the first frame must be a hello of at most " + MAX_HELLO_BYTES + " bytes");
        }
        // A node that has yet to be restarted with its new certificate also knows the nodes' secret, which a thief of
        // its key does not.
        boolean isNode = switch (connection.credential()) {
            case NONE -> false;
            case REPLACED -> access.isNodesSecret(hello.apiToken());
            case PRESENT -> true;
        };
        Permissions permissions = new Permissions(
                isNode ? () -> Access.ADMIN : access.grantOf(hello.apiToken()), connection.isFromThisHost());
        Failure refusal =
                hello.slotsVersion() < translator.slotsVersion() ? EARLIER_TABLE : permissions.refusalOfToken();
        hasLaterTable = hello.slotsVersion() > translator.slotsVersion();
        if (refusal != null) {
            // This node may not know a new shard's nodes yet, or a token that was issued since the reshard.
            refuse(Wire.CONNECTION, hasLaterTable ? LATER_TABLE : refusal);
            return;
        }
        connection.trust(isNode ? NODES : IssueToken.hashOf(hello.apiToken()));
        calls = new Calls(connection, outbox, service, permissions, translator, streamEncoder);
        pong(hello.clientNs());
    }

    /**
     * A shard that lacks a reshard's file serves on, so revocations must pass between it and those who have the file. No such call
     * names an account.
     */
    private static boolean concernsRevocations(Request request) {
        return switch (request) {
            case Request.Ask ask ->
                ask.query() instanceof Query.Tokens
                        || ask.query() instanceof Query.Revoked
                        || ask.query() instanceof Query.Propagation;
            case Request.Submit submit ->
                submit.body() instanceof Records records
                        && records.inputs().stream().allMatch(RevokeToken.class::isInstance);
            default -> false;
        };
    }

    private void handle(Request request, int bytes, Calls open) {
        switch (request) {
            case Request.Hello _ -> throw new InvalidInputException("a connection takes only one hello");
            case Request.Ping ping -> pong(ping.clientNs());
            case Request.KeepReasons _ -> outbox.renumberReasons();
            case Request.Define _ when hasLaterTable -> {}
            case Request.Define define -> translator.define(define);
            case Request.Unsubscribe unsubscribe -> open.unsubscribe(unsubscribe.id());
            case Request call when hasLaterTable && !concernsRevocations(call) -> refuse(call.id(), LATER_TABLE);
            case Request.Read read
            when read.accounts().size() == 0 ->
                outbox.send(new Response.Answered(read.id(), new AnswerRows(0), System.nanoTime()));
            default -> open.start(request, bytes);
        }
    }

    private void pong(long clientNs) {
        outbox.send(new Response.Pong(
                clientNs,
                System.nanoTime(),
                service.isServing() && !hasLaterTable,
                service.names().generation()));
    }

    /** A bad call is refused alone. After any other bad frame the two ends may disagree, so the connection ends. */
    private void refuse(long id, Failure failure) {
        outbox.send(new Response.Failed(id, failure));
        if (id == Wire.CONNECTION) {
            connection.close();
        }
    }

    private void closeIfSilent() {
        if (!heard && (calls == null || !calls.isPushingBack())) {
            connection.close();
        }
        heard = false;
    }
}
