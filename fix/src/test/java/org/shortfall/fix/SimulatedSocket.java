package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
    private final NodesEnd nodesEnd = new NodesEnd();
    private final Framer framer = new Framer(nodesEnd);
    /** The messages that arrive together with the latest. */
    private List<String> arriving = new ArrayList<>();

    private long inAtMs;
    private final Queue<Object> framed = new ArrayDeque<>();
    private long outAtMs;
    private boolean isCut;

    SimulatedSocket(Timeline time, SimulatedNode node, Consumer<FixEnvelope> venue) {
        this.time = time;
        this.node = node;
        this.venue = venue;
        engine = node.dropCopy.session();
    }

    private final class NodesEnd implements FixConnection, Framer.Listener {
        private boolean isClosed;

        @Override
        public Supplier<Clearance> clearance() {
            return () -> Clearance.GIVEN;
        }

        @Override
        public boolean isOpen() {
            return !isClosed;
        }

        @Override
        public void pass(String message) {
            if (!isClosed) {
                time.after(1, () -> node.run(() -> giveEngine(message)));
            }
        }

        /** The venue is slow to read, so the session's own time limit closes the connection. */
        @Override
        public void closeOnceWritten() {}

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                time.after(1, () -> node.run(SimulatedSocket.this::tellEngineOfClose));
            }
        }

        @Override
        public void onFramed(Object message) {
            framed.add(message);
        }

        @Override
        public void onNoMessage() {
            throw new AssertionError("the venue sends only whole messages");
        }

        @Override
        public void onTooLong() {
            onNoMessage();
        }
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
        long earliestMs = time.nowMs() + time.random.nextInt(1, 40);
        if (earliestMs <= inAtMs) {
            arriving.add(text);
            return;
        }
        inAtMs = earliestMs;
        List<String> together = new ArrayList<>(List.of(text));
        arriving = together;
        time.after(inAtMs - time.nowMs(), () -> {
            if (isOpen()) {
                node.run(() -> receive(together));
            }
        });
    }

    private void receive(List<String> texts) {
        texts.forEach(text -> time.trace(node.config.name(), "<-", text));
        framer.take(Unpooled.wrappedBuffer(String.join("", texts).getBytes(ISO_8859_1)));
        while (!framed.isEmpty() && isOpen()) {
            node.dropCopy.receiver().onFramed(nodesEnd, framed.remove());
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
