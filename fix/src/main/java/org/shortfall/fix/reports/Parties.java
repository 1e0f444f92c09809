package org.shortfall.fix.reports;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.shortfall.model.InvalidInputException;

/** Finds the account that a report, or one side of a trade, names. */
final class Parties {
    /** Customer account, position account, clearing account, client, and the role that ICE gives an account, best first. */
    private static final List<String> ACCOUNT_ROLES = List.of("24", "38", "83", "3", "51");

    /** A regulator's short code for a client, which is no account's name. */
    private static final String SHORT_CODE = "P";

    private Parties() {}

    static Optional<String> account(Tags tags) {
        return tags.find(Field.ACCOUNT).or(() -> byRole(tags)).or(() -> tags.find(Field.ALLOC_ACCOUNT));
    }

    /** Every name that may be an account's. It never refuses. */
    static Stream<String> all(Tags tags) {
        return Stream.of(
                        tags.every(Field.ACCOUNT),
                        tags.every(Field.ALLOC_ACCOUNT),
                        inAccountRoles(tags, Field.PARTY_ID, Field.PARTY_ROLE),
                        ofLegs(tags))
                .flatMap(names -> names);
    }

    static Stream<String> ofLegs(Tags report) {
        return Stream.concat(
                inAccountRoles(report, Field.NESTED_PARTY_ID, Field.NESTED_PARTY_ROLE),
                Stream.of(Field.LEG_ALLOC_ACCOUNT, Field.LEG_ACCOUNT).flatMap(report::every));
    }

    /** Each party's name is followed by its role. One that can't be read may be an account's. */
    private static Stream<String> inAccountRoles(Tags tags, Field name, Field role) {
        return tags.from(name).stream()
                .filter(party -> ACCOUNT_ROLES.contains(party.first(role))
                        || (party.has(role) && FieldTable.count(party.first(role)) < 0))
                .filter(party -> !party.first(Field.PARTY_ID_SOURCE).equals(SHORT_CODE))
                .map(party -> party.first(name));
    }

    private static Optional<String> byRole(Tags tags) {
        List<Tags> parties =
                tags.has(Field.NO_PARTY_IDS) ? tags.group(Field.NO_PARTY_IDS, Field.PARTY_ID) : List.of(tags);
        for (Tags party : parties) {
            if (party.has(Field.PARTY_ROLE) && FieldTable.count(party.text(Field.PARTY_ROLE)) < 0) {
                throw party.invalid(Field.PARTY_ROLE, "a whole number");
            }
        }
        for (String role : ACCOUNT_ROLES) {
            List<String> names = parties.stream()
                    .filter(party -> party.text(Field.PARTY_ROLE).equals(role))
                    .filter(party -> !party.text(Field.PARTY_ID_SOURCE).equals(SHORT_CODE))
                    .map(party -> party.required(Field.PARTY_ID))
                    .distinct()
                    .toList();
            if (names.size() > 1) {
                throw new InvalidInputException("%s %s names two accounts, %s and %s"
                        .formatted(Field.PARTY_ROLE, role, names.get(0), names.get(1)));
            }
            if (!names.isEmpty()) {
                return Optional.of(names.getFirst());
            }
        }
        return Optional.empty();
    }
}
