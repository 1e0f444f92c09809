package org.shortfall.fix;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.apache.mina.core.filterchain.IoFilter.NextFilter;
import org.apache.mina.core.session.DummySession;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.MessageSessionUtils;
import quickfix.RejectLogon;
import quickfix.Responder;
import quickfix.Session;
import quickfix.UnsupportedMessageType;

/** A connection from the venue to a node. Each way keeps its order, and has a delay that varies. */
final class SimulatedSocket implements Responder {
    private final Timeline time;
    private final SimulatedNode node;
    private final Session engine;
    private final Consumer<FixEnvelope> venue;
    private final FixConnection nodesEnd;
    private long inAtMs;
    private long outAtMs;
    private boolean isCut;

    SimulatedSocket(Timeline time, SimulatedNode node, Consumer<FixEnvelope> venue) {
        this.time = time;
        this.node = node;
        this.venue = venue;
        engine = node.dropCopy.session();
        NextFilter toEngine = (NextFilter) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {NextFilter.class},
                (_, method, args) -> switch (method.getName()) {
                    case "equals" -> true;
                    case "messageReceived" -> {
                        time.after(1, () -> node.run(() -> giveEngine((String) args[1])));
                        yield null;
                    }
                    default -> throw new AssertionError(method);
                });
        nodesEnd = new FixConnection(new DummySession(), toEngine);
        nodesEnd.connection().getCloseFuture().addListener(_ -> time.after(1, () -> node.run(this::tellEngineOfClose)));
    }

    boolean isOpen() {
        return !isCut && nodesEnd.isOpen() && !node.isDead();
    }

    /** All that is on its way is lost. If {@code isSeen} the node finds the connection closed, and otherwise only silent. */
    void cut(boolean isSeen) {
        isCut = true;
        // In the end the engine misses the heartbeats.
        time.after(isSeen ? 1 : 45_000, () -> node.run(nodesEnd::close));
    }

    void toNode(String text) {
        inAtMs = Math.max(inAtMs, time.nowMs() + time.random.nextInt(1, 40));
        time.after(inAtMs - time.nowMs(), () -> {
            if (isOpen()) {
                node.run(() -> receive(text));
            }
        });
    }

    private void receive(String text) {
        time.trace(node.config.name(), "<-", text);
        try {
            node.dropCopy.receiver().onMessage(nodesEnd, text);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private void giveEngine(String text) {
        if (!engine.hasResponder() && nodesEnd.isOpen()) {
            engine.setResponder(this);
        }
        try {
            if (engine.getResponder() == this) {
                engine.next(MessageSessionUtils.parse(engine, text));
            }
        } catch (IOException
                | FieldNotFound
                | IncorrectDataFormat
                | IncorrectTagValue
                | InvalidMessage
                | RejectLogon
                | UnsupportedMessageType e) {
            throw new AssertionError(e);
        }
    }

    private void tellEngineOfClose() {
        if (engine.getResponder() == this) {
            new EngineSession(engine).disconnect();
        }
    }

    @Override
    public boolean send(String text) {
        if (isOpen()) {
            time.trace(node.config.name(), "->", text);
            outAtMs = Math.max(outAtMs, time.nowMs() + time.random.nextInt(1, 40));
            time.after(outAtMs - time.nowMs(), () -> {
                if (!isCut) {
                    venue.accept(FixEnvelope.of(text));
                }
            });
        }
        return true;
    }

    @Override
    public void disconnect() {
        nodesEnd.close();
    }

    @Override
    public String getRemoteAddress() {
        return "simulated";
    }
}
