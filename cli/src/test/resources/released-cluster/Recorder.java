import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.fix.Counterparty;
import org.shortfall.fix.Messages;
import quickfix.Session;

/** Gives a released cluster a small firm's day by HTTP and FIX, and writes down what it was sent and what it said. */
public class Recorder {
    static final ObjectMapper JSON = new ObjectMapper();
    static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    static final List<String> ACCOUNTS = List.of("FUND", "HEDGER", "WRITER", "BEAR", "EURO", "OIL", "DESK", "WAITING");
    static final String MONDAY = "2026-03-02T15:00:00Z";
    static final ObjectNode record = JSON.createObjectNode();
    static final ArrayNode inputs = record.putArray("inputs");
    static final ArrayNode answers = record.putArray("answers");
    static final ArrayNode calls = record.putArray("calls");
    static ClusterFolder folder;
    static int feedSequence;

    public static void main(String[] arguments) throws Exception {
        folder = ClusterFolder.open(Path.of(arguments[0]));
        for (String name : List.of("reader", "venue", "leaver")) {
            String role = name.equals("venue") ? "fills" : "read";
            String scope = role.equals("fills") ? ",'sources':['venue']" : "";
            record.set(name, call("POST", "/v1/tokens", "{'name':'%s','roles':['%s']%s}".formatted(name, role, scope)));
        }
        call("DELETE", "/v1/tokens/leaver", "");
        open();
        trade();
        dropCopy();
        act();
        look();
        // A node records a commit on its disk a moment after it.
        Thread.sleep(1000);
        Files.writeString(Path.of(arguments[1]), record.toString().replace("},{\"", "},\n{\"") + "\n");
        System.exit(0);
    }

    static void open() throws Exception {
        once(
                "instruments",
                "instrument,kind,price,multiplier,underlying,strike,contract_margin,currency,expiry",
                "ACME,stock,140,,,,,,",
                "ACME-CALL,call,2.80,,ACME,154,,,",
                "ACME-PUT,put,3.50,,ACME,126,,,",
                "THIN,stock,8,,,,,,",
                "THIN-CALL,call,1,,THIN,8,,,",
                "EUR,fx,1.10,,,,,,",
                "BERG,stock,200,,,,,EUR,",
                "CL,future,70,1000,,,7500,,",
                "NG,future,3,10000,,,2000,,2026-02-25",
                "BILL,bond,98.50,1,,,,,",
                "PLAIN,stock,10,,,,,,");
        once(
                "scenarios",
                "instrument,down5,down4,down3,down2,down1,up1,up2,up3,up4,up5,underlying_price",
                "ACME-PUT,7.70,5.60,3.50,2.10,0.70,-0.70,-1.40,-2.10,-2.80,-3.15,140");
        repeatable(
                "accounts",
                "account,method,cash,complete",
                "FUND,rules,-70000",
                "HEDGER,portfolio,-125000",
                "WRITER,rules,12000",
                "BEAR,rules,180000",
                "EURO,rules,5000,true",
                "OIL,rules,0",
                "DESK,rules,10000,true",
                "WAITING,rules,1000,true");
        once("positions", "account,instrument,quantity,price", "OIL,NG,1,3");
        repeatable(
                "positions",
                "account,book,instrument,quantity,complete",
                "FUND,core,ACME,1200,true",
                "FUND,overlay,ACME,-200,true",
                "HEDGER,,ACME,1000,true",
                "HEDGER,,ACME-PUT,10,true",
                "WRITER,,ACME-CALL,-5,true",
                "WRITER,,THIN-CALL,-2,true",
                "BEAR,,THIN,-15000,true",
                "OIL,,BILL,200,true");
        ticks(
                "ACME=147",
                "ACME-CALL=4.20",
                "ACME-PUT=2.10",
                "THIN=8",
                "THIN-CALL=1",
                "EUR=1.0837",
                "BERG=200",
                "CL=70",
                "NG=3",
                "BILL=98.5",
                "PLAIN=10");
    }

    static void trade() throws Exception {
        String fill = "source,sequence,account,instrument,quantity,price,time";
        repeatable(
                "fills",
                fill,
                "oms,1,FUND,ACME,2000,147.10," + MONDAY,
                "oms,2,FUND,ACME,300,146.90," + MONDAY,
                "oms,3,BEAR,THIN,-1000,8.05," + MONDAY,
                "oms,4,OIL,CL,2,70.25," + MONDAY,
                "oms,5,EURO,BERG,100,199.50," + MONDAY,
                "oms,6,DESK,PLAIN,100,9," + MONDAY,
                "oms,7,WAITING,NEW,10,20," + MONDAY,
                "oms,8,NOBODY,PLAIN,5,10," + MONDAY);
        String amendment = "source,sequence,fill_source,fill_sequence,account,instrument,quantity,price,fill_time";
        repeatable(
                "busts",
                amendment,
                "desk,1,oms,1,FUND,ACME,2000,147.10," + MONDAY,
                "desk,2,oms,99,WAITING,PLAIN,7,10," + MONDAY);
        repeatable(
                "corrections",
                amendment + ",new_quantity,new_price",
                "desk,3,oms,4,OIL,CL,2,70.25," + MONDAY + ",2,70.20");
        repeatable(
                "cash",
                "source,sequence,account,amount,currency,purpose",
                "bank,1,BEAR,30000,USD,deposit",
                "bank,2,EURO,10000,EUR,deposit");
        repeatable(
                "executions",
                "source,trade_date,exec_id,account,side,instrument,quantity,price,time",
                "file,2026-03-02,E1,BEAR,buy,PLAIN,40,10," + MONDAY);
        once("fills", fill, "closed,1,BEAR,PLAIN,1,10," + MONDAY);
        call("POST", "/v1/sources/closed/close", "");
        ticks("ACME=120", "CL=62");
        ticks("ACME=147");
    }

    static void dropCopy() throws Exception {
        Messages desk = Messages.buying("4.4", "DESK", "PLAIN").at(Instant.parse(MONDAY));
        String token = record.get("venue").get("secret").asText();
        Counterparty venue =
                Counterparty.logOn(folder, "a1", folder.config().fixSessions().getFirst(), token);
        venue.send(desk.fill("X1", 10, "8"), desk.fill("X2", 20, "7"), desk.fill("X3", 30, "6"), desk.bust("X4", "X3"));
        venue.awaitSaved();
        var field = Counterparty.class.getDeclaredField("session");
        field.setAccessible(true);
        Session session = (Session) field.get(venue);
        List<String> sent = new ArrayList<>();
        session.getStore().get(1, session.getExpectedSenderNum() - 1, sent);
        record.set("fix_sent", JSON.valueToTree(sent));
        record.put("fix_next_in", session.getExpectedTargetNum());
        note();
    }

    static void act() throws Exception {
        String now = Instant.now().toString();
        repeatable(
                "splits",
                "source,sequence,instrument,new_shares,old_shares,effective",
                "actions,1,ACME,7,1," + now,
                "actions,2,THIN,1,3," + now,
                "actions,3,BERG,2,1,2199-01-01T00:00:00Z");
        ticks("ACME=21.50", "THIN=25");
        once("instruments", "instrument,kind,price,long_rate,move_down,stated_at", "ACME,stock,21,0.45,0.25," + Instant.now());
        once("overrides", "instrument,price,operator,reason,stated_at", "BILL,90,kim,no quotes," + now, "EUR,1.2,kim,bad fix," + now);
        once("releases", "instrument,operator,reason,stated_at", "EUR,kim,it was right," + Instant.now());
        repeatable("expiries", "instrument,price", "CL,61.50", "ACME-CALL,0");
    }

    /** Calls whose replies must never change, and those that hold until the next input. */
    static void look() throws Exception {
        for (String account : ACCOUNTS) {
            List<JsonNode> own = answers.valueStream()
                    .filter(it -> it.get("account").asText().equals(account))
                    .toList();
            JsonNode first = own.getFirst().get("position");
            JsonNode middle = own.get(own.size() / 2).get("position");
            keep(
                    "GET",
                    "/v1/accounts/%s/why?from=%s&to=%s"
                            .formatted(account, first, own.getLast().get("position")),
                    "");
            keep("POST", "/v1/accounts/%s/what-if?at=%s".formatted(account, middle), "{'stock_move':'-0.1'}");
        }
        for (String path : List.of("/v1/actions", "/v1/suspense", "/v1/instruments", "/v1/tokens")) {
            keep("GET", path, "");
        }
        record.set("token", call("GET", "/v1/export", "").get("token"));
        try (Stream<String> lines = HTTP.send(
                        request("/v1/shortfalls/stream").build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
            record.put(
                    "cursor",
                    lines.peek(_ -> tick())
                            .filter(line -> line.startsWith("id: "))
                            .skip(8)
                            .findFirst()
                            .orElseThrow()
                            .substring(4));
        }
    }

    static void keep(String method, String path, String body) throws Exception {
        calls.addObject()
                .put("method", method)
                .put("path", path)
                .put("body", body.replace('\'', '"'))
                .set("reply", call(method, path, body));
    }

    /** An input with an identity, which is a duplicate at any later time. */
    static void repeatable(String kind, String header, String... rows) throws Exception {
        inputs.addObject().put("path", "/v1/" + kind).put("body", once(kind, header, rows));
    }

    static String once(String kind, String header, String... rows) throws Exception {
        ArrayNode body = JSON.createArrayNode();
        String[] columns = header.split(",");
        for (String row : rows) {
            ObjectNode fields = body.addObject();
            String[] cells = row.split(",");
            for (int i = 0; i < cells.length; i++) {
                if (!cells[i].isEmpty()) {
                    fields.put(columns[i], cells[i]);
                }
            }
        }
        JsonNode reply = call("POST", "/v1/" + kind, body.toString());
        if (!reply.findValuesAsText("status").stream().allMatch("saved"::equals)) {
            throw new IllegalStateException(kind + ": " + reply);
        }
        if (!inputs.isEmpty()) {
            note();
        }
        return body.toString();
    }

    static void ticks(String... prices) throws Exception {
        tick(prices);
        Thread.sleep(300);
        note();
    }

    static void tick(String... prices) {
        Instant now = Instant.now();
        List<String> ticks = Stream.of(prices)
                .map(it -> it.split("="))
                .map(it -> "{'instrument':'%s','price':'%s','time':'%s'}".formatted(it[0], it[1], now))
                .toList();
        try {
            call(
                    "POST",
                    "/v1/prices",
                    "{'sequence':%d,'image':true,'time':'%s','ticks':%s}".formatted(++feedSequence, now, ticks));
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    static void note() throws Exception {
        for (String account : ACCOUNTS) {
            answers.add(call("GET", "/v1/accounts/" + account, ""));
        }
    }

    static JsonNode call(String method, String path, String body) throws Exception {
        HttpRequest request = request(path)
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        for (int attempt = 0; attempt < 300; attempt++, Thread.sleep(200)) {
            try {
                HttpResponse<String> reply = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
                if (reply.statusCode() / 100 == 2) {
                    return JSON.readTree(reply.body());
                } else if (reply.statusCode() != 503) {
                    throw new IllegalStateException(path + ": " + reply.body());
                }
            } catch (IOException notListeningYet) {
                // The nodes are starting.
            }
        }
        throw new IllegalStateException(path + " was not answered");
    }

    static HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(
                        URI.create(folder.config().url(folder.config().node("a1")) + path))
                .header("Authorization", "Bearer " + folder.adminToken());
    }
}
