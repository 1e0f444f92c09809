package org.shortfall.fix;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Clock;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.InvalidInputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.ApplicationAdapter;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ExecID;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.Text;

/** One session's application: it books what can be booked, and rejects by name what can't. */
final class DropCopy extends ApplicationAdapter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DropCopy.class);

    private final FixSession config;
    private final SessionID id;
    private final SequenceStore store;
    private final Counts counts;
    private final Translator translator;
    private final Pipeline pipeline;

    DropCopy(FixSession config, SessionID id, ShortfallClient client, SequenceStore store, Counts counts) {
        this.config = config;
        this.id = id;
        this.store = store;
        this.counts = counts;
        translator = new Translator(config, Clock.SYSTEM);
        pipeline = new Pipeline("fix-" + config.senderCompId(), client::submitAll, store, this::onSettled);
    }

    @Override
    public void fromApp(Message message, SessionID session) {
        if (pipeline.isStopped()) {
            throw new IllegalStateException("the gateway has stopped saving");
        }
        try {
            switch (translator.translate(message)) {
                case Translator.Book book -> pipeline.add(book.report());
                case Translator.Skip skip -> counts.add(config, skip.result());
            }
        } catch (InvalidInputException e) {
            Tags header = new Tags(message.getHeader());
            String execId = new Tags(message).text(ExecID.FIELD);
            LOG.warn("{} can't book {}", id, SessionLog.printable(message.toRawString()));
            reject(header.text(MsgSeqNum.FIELD), header.text(MsgType.FIELD), execId, String.valueOf(e.getMessage()));
        }
    }

    /** The reply to a Logout or a TestRequest tells the counterparty that all before it has been received. */
    @Override
    public void fromAdmin(Message message, SessionID session) {
        String type = typeOf(message);
        if (type.equals(MsgType.LOGOUT) || type.equals(MsgType.TEST_REQUEST)) {
            try {
                store.awaitSaved();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The engine itself rejects a message that breaks the session's rules. */
    @Override
    public void toAdmin(Message message, SessionID session) {
        if (typeOf(message).equals(MsgType.REJECT)) {
            counts.add(config, Result.REJECTED);
        }
    }

    @Override
    public void onLogon(SessionID session) {
        counts.setLoggedOn(config, true);
        LOG.info("{} has logged on", config.senderCompId());
    }

    @Override
    public void onLogout(SessionID session) {
        counts.setLoggedOn(config, false);
        LOG.info("{} has gone", config.senderCompId());
    }

    private void onSettled(Pipeline.Item item, Pipeline.Settled settled) {
        switch (settled.outcome()) {
            case SAVED -> counts.add(config, Result.SAVED);
            case DUPLICATE -> counts.add(config, Result.DUPLICATE);
            case CONFLICT -> reject(item, item.report().id() + " was saved before with other content");
            case REFUSED -> reject(item, settled.reason());
        }
    }

    private void reject(Pipeline.Item item, String reason) {
        LOG.warn("{} can't book {}", id, SessionLog.printable(item.report().toString()));
        String execId = ((ExecutionId) item.report().id()).execId();
        reject(Integer.toString(item.number()), MsgType.EXECUTION_REPORT, execId, reason);
    }

    /** If the counterparty is away, the reject is stored, and resent when it asks. */
    private void reject(String number, String type, String execId, String reason) {
        counts.add(config, Result.REJECTED);
        LOG.warn("{} rejects message {}: {}", id, number, SessionLog.printable(reason));
        Message reject = new Message();
        reject.getHeader().setString(MsgType.FIELD, MsgType.BUSINESS_MESSAGE_REJECT);
        reject.setString(RefSeqNum.FIELD, number);
        reject.setString(RefMsgType.FIELD, type);
        reject.setInt(BusinessRejectReason.FIELD, BusinessRejectReason.OTHER);
        reject.setString(Text.FIELD, reason);
        if (!execId.isEmpty()) {
            reject.setString(BusinessRejectRefID.FIELD, execId);
        }
        Session.lookupSession(id).send(reject);
    }

    private static String typeOf(Message message) {
        return new Tags(message.getHeader()).text(MsgType.FIELD);
    }

    @Override
    public void close() {
        pipeline.close();
    }
}
