package org.shortfall.node.session;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.Role;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.wire.Request;

/** Checks one connection's calls against its token's roles. The admin role allows everything. */
record Permissions(Supplier<Set<Role>> roles) {
    static final Failure UNKNOWN_TOKEN = new Failure(Failure.Cause.FORBIDDEN, "the API token is unknown or revoked");

    /** Null if the call is allowed. */
    @Nullable
    Failure refusalOf(Request request) {
        Set<Role> held = roles.get();
        if (held.contains(Role.ADMIN)) {
            return null;
        }
        if (held.isEmpty()) {
            return UNKNOWN_TOKEN;
        }
        for (Role role : neededFor(request)) {
            if (!held.contains(role)) {
                return new Failure(Failure.Cause.FORBIDDEN, "the API token lacks the role " + role.label());
            }
        }
        return null;
    }

    private static Set<Role> neededFor(Request request) {
        return switch (request) {
            case Request.Submit submit -> neededFor(submit.body(), submit.withAnswers());
            case Request.Publish _ -> Set.of(Role.PRICES);
            case Request.Ask ask -> Set.of(ask.query() instanceof Query.Command ? Role.ADMIN : Role.READ);
            default -> Set.of(Role.READ);
        };
    }

    private static Set<Role> neededFor(Body body, boolean withAnswers) {
        Set<Role> needed = withAnswers ? EnumSet.of(Role.READ) : EnumSet.noneOf(Role.class);
        if (body instanceof Records records) {
            records.inputs().forEach(input -> needed.add(Role.neededFor(input)));
        } else {
            needed.add(body instanceof Postings fills && fills.type() == Postings.Type.FILLS ? Role.FILLS : Role.ADMIN);
        }
        return needed;
    }
}
