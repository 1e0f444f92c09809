package org.shortfall.fix;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Optional;
import org.shortfall.fix.InboundSequence.Request;
import org.shortfall.model.Token;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.BeginSeqNo;
import quickfix.field.BeginString;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.DeliverToCompID;
import quickfix.field.EndSeqNo;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.OnBehalfOfCompID;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;
import quickfix.field.RefTagID;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.SessionRejectReason;
import quickfix.field.TargetCompID;
import quickfix.field.TestReqID;
import quickfix.field.Text;

/** QuickFIX/J's part of a session: it logs on and out, keeps up the heartbeats, and numbers what is sent. */
record EngineSession(Session session) {
    /** Our own tag. A TestRequest with Y in it gets a Heartbeat with a read token in it. */
    static final int READ_TOKEN = 20_401;

    SessionID id() {
        return session.getSessionID();
    }

    boolean isConnected() {
        return session.hasResponder();
    }

    boolean isLoggedOn() {
        return session.isLoggedOn();
    }

    void probe(String testReqId) {
        Message message = ofType(MsgType.TEST_REQUEST);
        message.setString(TestReqID.FIELD, testReqId);
        session.send(message);
    }

    void heartbeat(String testReqId, Token token) {
        Message message = ofType(MsgType.HEARTBEAT);
        message.setString(TestReqID.FIELD, testReqId);
        message.setString(READ_TOKEN, token.toString());
        session.send(message);
    }

    /** Tells the engine that its connection has closed. */
    void disconnect() {
        try {
            session.disconnect("the connection has closed", false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void askFor(Request request) {
        Message message = ofType(MsgType.RESEND_REQUEST);
        message.setInt(BeginSeqNo.FIELD, request.first());
        message.setInt(EndSeqNo.FIELD, request.last());
        session.send(message);
    }

    /** If the counterparty is away, the reject is kept, and resent when it asks. */
    void reject(FixEnvelope rejected, String refId, String reason) {
        Message message = ofType(MsgType.BUSINESS_MESSAGE_REJECT);
        message.setInt(RefSeqNum.FIELD, rejected.number());
        message.setString(RefMsgType.FIELD, rejected.type().isEmpty() ? MsgType.EXECUTION_REPORT : rejected.type());
        message.setInt(BusinessRejectReason.FIELD, BusinessRejectReason.OTHER);
        message.setString(Text.FIELD, SessionLog.printable(reason));
        String broker = rejected.field(OnBehalfOfCompID.FIELD);
        if (!broker.isEmpty()) {
            // A hub routes the reject by this field.
            message.getHeader().setString(DeliverToCompID.FIELD, broker);
        }
        if (!refId.isEmpty()) {
            message.setString(BusinessRejectRefID.FIELD, refId);
        }
        session.send(message);
    }

    /** A session-level Reject of a field's value. */
    void rejectValue(FixEnvelope rejected, int tag, String reason) {
        Message message = ofType(MsgType.REJECT);
        message.setInt(RefSeqNum.FIELD, rejected.number());
        message.setInt(RefTagID.FIELD, tag);
        message.setString(RefMsgType.FIELD, rejected.type());
        message.setInt(SessionRejectReason.FIELD, SessionRejectReason.VALUE_IS_INCORRECT);
        message.setString(Text.FIELD, reason);
        session.send(message);
    }

    /** The engine closes the connection once it has been given the answer. */
    void beginLogout() {
        session.generateLogout();
    }

    void logOut(String reason) {
        Message message = ofType(MsgType.LOGOUT);
        message.setString(Text.FIELD, reason);
        session.send(message);
    }

    /** A Heartbeat as from the counterparty. The engine sees no reports, and would take a busy session for a dead one. */
    String signOfLife() {
        return asFromCounterparty(ofType(MsgType.HEARTBEAT));
    }

    /** The ResendRequest that a Logon implies if its NextExpectedMsgSeqNum (789) is before our own Logon's number. */
    Optional<String> requestImpliedBy(FixEnvelope logon) {
        int expected = logon.number(NextExpectedMsgSeqNum.FIELD);
        if (expected <= 0 || expected >= session.getExpectedSenderNum() - 1) {
            return Optional.empty();
        }
        Message message = ofType(MsgType.RESEND_REQUEST);
        message.setInt(BeginSeqNo.FIELD, expected);
        message.setInt(EndSeqNo.FIELD, 0);
        return Optional.of(asFromCounterparty(message));
    }

    private String asFromCounterparty(Message message) {
        Message.Header header = message.getHeader();
        header.setString(BeginString.FIELD, id().getBeginString());
        header.setString(SenderCompID.FIELD, id().getTargetCompID());
        header.setString(TargetCompID.FIELD, id().getSenderCompID());
        header.setInt(MsgSeqNum.FIELD, 1);
        header.setUtcTimeStamp(SendingTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
        return message.toString();
    }

    private static Message ofType(String type) {
        Message message = new Message();
        message.getHeader().setString(MsgType.FIELD, type);
        return message;
    }
}
