package org.shortfall.protocol.service;

import java.util.List;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.Version;
import org.shortfall.model.VersionedInputs;

/** A drop copy's connections that no later one has taken up, oldest first. */
public record SessionCopyList(List<SessionCopy> copies) {
    /** Shards are upgraded one by one, so a node of an earlier release may be asking. */
    public static SessionCopyList answering(Query.SessionCopies query, List<SessionCopy> copies) {
        if (query.withOrigins()) {
            return new SessionCopyList(copies);
        }
        Version reader = query.withLogonTimes() ? Version.V6 : Version.V5;
        return new SessionCopyList(copies.stream()
                .map(copy -> new SessionCopy(
                        (SessionProgress) VersionedInputs.asIn(reader, copy.latest()),
                        copy.isOpen(),
                        copy.writtenOffBefore()))
                .toList());
    }
}
