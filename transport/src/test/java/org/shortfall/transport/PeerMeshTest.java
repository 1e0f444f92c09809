package org.shortfall.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.cluster.Address;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.Route;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Replacement;
import org.shortfall.provision.Topologies;

@Tag("network")
class PeerMeshTest {
    private final List<Member> members = new ArrayList<>();
    private final int basePort = Topologies.freeBasePort();

    @TempDir
    Path temp;

    private final class Member implements PeerMesh.Listener {
        final NetworkLoop loop = new NetworkLoop("member");
        final Inbox<byte[]> messages = new Inbox<>();
        final Inbox<Integer> lost = new Inbox<>();
        final Inbox<Integer> writable = new Inbox<>();
        final PeerMesh mesh;

        Member(ClusterFolder folder, String name, boolean lossless) {
            members.add(this);
            mesh = PeerMesh.start(folder, folder.config().node(name), loop, this, lossless);
        }

        boolean send(int member, byte[] message) {
            return CompletableFuture.supplyAsync(() -> mesh.sendBulk(member, List.of(message)), loop)
                    .join();
        }

        @Override
        public void onMessage(int member, byte[] message) {
            messages.add(message);
        }

        @Override
        public void onBulkLost(int member) {
            lost.add(member);
        }

        @Override
        public void onWritable(int member) {
            writable.add(member);
        }
    }

    @AfterEach
    void closeLoops() {
        members.forEach(member -> member.loop.close());
    }

    @ParameterizedTest
    @CsvSource({"false,true", "true,true", "true,false"})
    void carriesBothChannelsBothWays(boolean tls, boolean lossless) throws Exception {
        ClusterFolder folder = create("cluster", tls);
        Member a = new Member(folder, "a1", lossless);
        assertThat(a.send(2, new byte[1])).isFalse();
        Member c = new Member(folder, "c1", lossless);
        assertThat(a.writable.take()).isEqualTo(2);
        assertThat(c.writable.take()).isEqualTo(0);

        Random random = new Random(1);
        for (int size : new int[] {0, 1, 70_000, PeerMesh.MAX_BULK_BYTES}) {
            byte[] message = new byte[size];
            random.nextBytes(message);
            assertThat(a.send(2, message)).isTrue();
            assertThat(c.send(0, c.messages.take())).isTrue();
            assertThat(a.messages.take()).isEqualTo(message);
        }
        c.loop.execute(() -> c.mesh.sendUrgent(0, List.of(new byte[PeerMesh.MAX_URGENT_BYTES])));
        assertThat(a.messages.take()).hasSize(PeerMesh.MAX_URGENT_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"a1,0,b1,1,true", "b1,1,a1,0,true", "a1,0,b1,1,false", "b1,1,a1,0,false"})
    void aRestartIsReportedAndTheLinkComesBack(
            String stays, int staysNumber, String goes, int goesNumber, boolean lossless) throws Exception {
        ClusterFolder folder = create("cluster", true);
        Member survivor = new Member(folder, stays, lossless);
        Member first = new Member(folder, goes, lossless);
        survivor.writable.take();
        first.mesh.close();
        first.loop.close();
        assertThat(survivor.lost.take()).isEqualTo(goesNumber);

        Member second = new Member(folder, goes, lossless);
        assertThat(second.writable.take()).isEqualTo(staysNumber);
        assertThat(survivor.writable.take()).isEqualTo(goesNumber);
        assertThat(survivor.send(goesNumber, new byte[] {42})).isTrue();
        assertThat(second.messages.take()).containsExactly(42);
    }

    @Test
    void aFrozenPeerPushesBackAndIsGivenUpThenFoundAgain() throws Exception {
        ClusterFolder folder = create("cluster", false);
        Member a = new Member(folder, "a1", false);
        Member b = new Member(folder, "b1", false);
        a.writable.take();
        Semaphore thaw = new Semaphore(0);
        b.loop.execute(thaw::acquireUninterruptibly);
        int taken = 0;
        while (a.send(1, new byte[1 << 20])) {
            taken++;
        }
        assertThat(taken).isLessThanOrEqualTo(17);
        assertThat(a.lost.take()).isEqualTo(1);

        thaw.release();
        assertThat(b.lost.take()).isEqualTo(0);
        assertThat(a.writable.take()).isEqualTo(1);
    }

    /** The replica judges a link by its urgent beacons, and goes round one that passes none. */
    @ParameterizedTest
    @CsvSource({"true,false", "false,false", "true,true"})
    void aLinkThatDropsLargePacketsPassesNothingUntilItIsMended(boolean lossless, boolean lasting) throws Exception {
        ClusterFolder direct = create("cluster", false);
        NodeConfig b1 = direct.config().node("b1");
        try (NarrowPath path = new NarrowPath(b1.peerPort())) {
            Address narrow = new Address("127.0.0.1", path.port());
            ClusterFolder folder = new ClusterFolder(
                    direct.path(), direct.config().withRoutes(List.of(new Route("a", "b1", narrow, narrow))));
            Member a = new Member(folder, "a1", lossless);
            Member b = new Member(folder, "b1", lossless);
            a.writable.take();
            path.dropsLarge = true;
            assertThat(a.send(1, new byte[100_000])).isTrue();
            long giveUpNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
            while (a.send(1, new byte[2])) {
                assertThat(System.nanoTime()).as("the link is still offered").isLessThan(giveUpNs);
                Thread.sleep(20);
            }
            if (lasting) {
                a.lost.take();
                Thread.sleep(500);
                assertThat(a.send(1, new byte[2])).isFalse();
            }
            a.loop.execute(() -> a.mesh.sendUrgent(1, List.of(new byte[3])));
            Thread.sleep(200);
            assertThat(b.messages.isEmpty()).isTrue();

            path.dropsLarge = false;
            while (!a.send(1, new byte[1])) {
                a.writable.take();
            }
            if (lasting) {
                assertThat(b.messages.take()).hasSize(1);
            }
            while (!lasting && b.messages.take().length != 1) {}
        }
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "It needs a second loopback address")
    void aSecondMachineGetsAMembersLinkOnlyOnceTheFirstHasGone() throws Exception {
        ClusterFolder folder = create("cluster", false);
        Member c = new Member(folder, "c1", true);
        Member a = new Member(folder, "a1", true);
        var _ = a.loop.every(PeerMesh.TICK_NS, () -> a.mesh.sendUrgent(2, List.of(new byte[1])));
        c.messages.take();

        assertThat(answerToAnotherMachine(folder)).contains("another machine is running as a1");

        a.mesh.close();
        c.lost.take();
        assertThat(answerToAnotherMachine(folder)).isEqualTo("admitted");
    }

    private String answerToAnotherMachine(ClusterFolder folder) throws InterruptedException {
        Inbox<String> answers = new Inbox<>();
        EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            Channel channel = new Bootstrap()
                    .group(group)
                    .channel(NioSocketChannel.class)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(
                            folder.config().node("c1").peerAddress().resolve(),
                            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 0))
                    .sync()
                    .channel();
            channel.eventLoop().execute(() -> {
                Tls.forDialingPeer(folder, folder.config().node("a1"))
                        .secureDialed(channel, folder.config().node("c1"));
                Handshake.await(channel, _ -> answers.add("admitted"), answers::add);
                Handshake.greet(channel, new Hello(folder.config().id(), 1, 0, 2, 0, 5, 0));
            });
            return answers.take();
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void turnsAwayOtherClustersShardsAndImpostors() throws Exception {
        ClusterFolder folder = create("cluster", true);
        NodeConfig a1 = folder.config().node("a1");
        new Member(folder, "c1", true);
        var id = folder.config().id();
        assertThat(answer(folder, a1, new Hello(id, 1, 0, 2, 0, 5, 0))).isEqualTo("admitted");
        assertThat(answer(folder, a1, new Hello(UUID.randomUUID(), 1, 0, 2, 0, 5, 0)))
                .contains("another cluster");
        assertThat(answer(folder, a1, new Hello(id, 2, 0, 2, 0, 5, 0))).contains("of shard 2");
        assertThat(answer(folder, a1, new Hello(id, 1, 1, 2, 0, 5, 0))).contains("not that of b1");
        assertThat(answer(folder, a1, new Hello(id, 1, 0, 2, 99, 5, 0))).contains("no lane 99");

        ClusterFolder other = create("other", true);
        Files.copy(folder.caCertificate(), other.caCertificate(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(answer(other, a1, new Hello(id, 1, 0, 2, 0, 5, 0))).isNotEqualTo("admitted");
    }

    @Test
    void aReplacedCertificateWorksOnlyUntilItsNodeHasShownTheNewOne() throws Exception {
        ClusterFolder folder = create("cluster", true);
        NodeConfig a1 = folder.config().node("a1");
        ClusterFolder old = OldCertificates.renew(folder, temp.resolve("old"));
        new Member(folder, "c1", true);
        Hello hello = new Hello(folder.config().id(), 1, 0, 2, 0, 5, 0);
        assertThat(answer(old, a1, hello)).isEqualTo("admitted");
        assertThat(answer(folder, a1, hello)).isEqualTo("admitted");
        assertThat(answer(old, a1, hello)).contains("has been replaced");
    }

    @Test
    void aNodeThatRestartsWhileAPeerIsDownStillRefusesItsReplacedCertificate() throws Exception {
        ClusterFolder folder = create("cluster", true);
        NodeConfig a1 = folder.config().node("a1");
        ClusterFolder old = OldCertificates.renew(folder, temp.resolve("old"));
        Member before = new Member(folder, "c1", true);
        Hello hello = new Hello(folder.config().id(), 1, 0, 2, 0, 5, 0);
        assertThat(answer(folder, a1, hello)).isEqualTo("admitted");
        before.mesh.close();
        before.loop.close();
        members.remove(before);

        new Member(folder, "c1", true);

        assertThat(answer(old, a1, hello)).contains("has been replaced");
        assertThat(answer(folder, a1, hello)).isEqualTo("admitted");
    }

    @Test
    void aNodeThatIsDialledCannotGoBackToItsReplacedCertificate() throws Exception {
        ClusterFolder folder = create("cluster", true);
        ClusterFolder old = OldCertificates.renew(folder, temp.resolve("old"));
        Member a = new Member(folder, "a1", true);
        for (ClusterFolder admitted : List.of(old, folder)) {
            Member c = new Member(admitted, "c1", true);
            c.writable.take();
            c.send(0, new byte[1]);
            a.messages.take();
            c.mesh.close();
            c.loop.close();
        }
        Member replaced = new Member(old, "c1", true);
        replaced.writable.take();
        replaced.send(0, new byte[1]);
        replaced.lost.take();
        assertThat(a.messages.isEmpty()).isTrue();
    }

    @Test
    void aReplacedMachineIsRefusedForGoodOnceItsReplacementHasBeenSeen() throws Exception {
        ClusterFolder folder = create("cluster", true);
        ClusterFolder old = replace(folder, "a1", "old");
        ClusterFolder replacement = replace(folder, "a1", "new");
        NodeConfig a1 = folder.config().node("a1");
        Hello hello = new Hello(folder.config().id(), 1, 0, 2, 0, 5, 0);
        Member before = new Member(folder, "c1", true);
        assertThat(answer(old, a1, hello)).isEqualTo("admitted");
        assertThat(answer(replacement, a1, hello)).isEqualTo("admitted");
        before.mesh.close();
        before.loop.close();
        members.remove(before);

        new Member(folder, "c1", true);

        assertThat(answer(old, a1, hello)).contains("has been replaced");
        assertThat(answer(replacement, a1, hello)).isEqualTo("admitted");
    }

    @Test
    void aNewMachineRefusesOneThatWasReplacedBeforeItWasInstalled() throws Exception {
        ClusterFolder folder = create("cluster", true);
        ClusterFolder old = replace(folder, "a1", "old");
        replace(folder, "a1", "new");

        new Member(replace(folder, "c1", "new c"), "c1", true);

        assertThat(answer(
                        old,
                        folder.config().node("a1"),
                        new Hello(folder.config().id(), 1, 0, 2, 0, 5, 0)))
                .contains("has been replaced");
    }

    @Test
    void aNodeDropsAReplacedMachineWhenAnotherPeersCertificateTellsOfIt() throws Exception {
        ClusterFolder folder = create("cluster", true);
        Member old = new Member(replace(folder, "a1", "old"), "a1", true);
        Member c = new Member(folder, "c1", true);
        old.writable.take();
        old.send(2, new byte[1]);
        c.messages.take();

        replace(folder, "a1", "new");
        new Member(replace(folder, "b1", "new b"), "b1", true);

        assertThat(c.lost.take()).isZero();
    }

    private ClusterFolder replace(ClusterFolder folder, String name, String machine) {
        return Replacement.prepare(folder, folder.config().node(name), temp.resolve(machine));
    }

    @Test
    void namesAPortInUse() {
        ClusterFolder folder = create("cluster", false);
        new Member(folder, "a1", true);
        assertThatThrownBy(() -> new Member(folder, "a1", true))
                .hasMessageContaining("can't listen on 127.0.0.1:" + basePort);
    }

    /** What c1 says to a greeting from the holder of a certificate. */
    private String answer(ClusterFolder folder, NodeConfig holder, Hello hello) throws InterruptedException {
        Inbox<String> answers = new Inbox<>();
        NodeConfig c1 = folder.config().node("c1");
        try (NetworkLoop loop = new NetworkLoop("caller")) {
            Sockets.connect(c1.peerAddress(), loop, 5000, answers::add, channel -> {
                Tls.forDialingPeer(folder, holder).secureDialed(channel, c1);
                Handshake.await(channel, _ -> answers.add("admitted"), answers::add);
                Handshake.greet(channel, hello);
            });
            return answers.take();
        }
    }

    private ClusterFolder create(String name, boolean tls) {
        return Provisioner.create(temp.resolve(name), Topologies.local(1, basePort, tls));
    }
}
