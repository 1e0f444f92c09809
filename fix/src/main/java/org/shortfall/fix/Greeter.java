package org.shortfall.fix;

import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.ApplicationAdapter;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.field.MsgType;
import quickfix.field.Text;

/** The engine's callbacks. It adds the fields that a counterparty asks for, and logs comings and goings. */
final class Greeter extends ApplicationAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Greeter.class);

    /** The SubIDs and LocationIDs, and the OnBehalfOf and DeliverTo fields. */
    private static final Set<Integer> HEADER_TAGS = Set.of(50, 57, 115, 116, 128, 129, 142, 143, 144, 145);

    private final Map<Integer, String> fields;
    private final Runnable onLoggedOn;

    /** A header's field goes in every message, and any other in the Logon. */
    Greeter(Map<Integer, String> fields, Runnable onLoggedOn) {
        this.onLoggedOn = onLoggedOn;
        this.fields = fields;
    }

    @Override
    public void toAdmin(Message message, SessionID session) {
        boolean logon = typeOf(message).equals(MsgType.LOGON);
        fields.forEach((tag, value) -> {
            if (HEADER_TAGS.contains(tag)) {
                message.getHeader().setString(tag, value);
            } else if (logon) {
                message.setString(tag, value);
            }
        });
    }

    @Override
    public void toApp(Message message, SessionID session) {
        toAdmin(message, session);
    }

    @Override
    public void fromAdmin(Message message, SessionID session) {
        message.getOptionalString(Text.FIELD)
                .ifPresent(text -> LOG.info(
                        "{} says, with MsgType {}: {}",
                        session.getTargetCompID(),
                        typeOf(message),
                        SessionLog.printable(text)));
    }

    @Override
    public void onLogon(SessionID session) {
        LOG.info("{} has logged on", session.getTargetCompID());
        onLoggedOn.run();
    }

    @Override
    public void onLogout(SessionID session) {
        LOG.info("{} has gone", session.getTargetCompID());
    }

    private static String typeOf(Message message) {
        return message.getHeader().getOptionalString(MsgType.FIELD).orElse("");
    }
}
