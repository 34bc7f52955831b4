//! The `redis` crate gets the same results from both servers.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use redis::aio::MultiplexedConnection;
use redis::{AsyncCommands, Client, cmd, pipe};
use relaysim_services::Persistence;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::LocalSet;

use crate::servers::{Implementation, PASSWORD, Process, Server};

macro_rules! test_both_servers {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use super::*;

            #[tokio::test]
            async fn simulated() {
                LocalSet::new().run_until($name(Implementation::Simulated)).await;
            }

            #[tokio::test]
            #[ignore = "needs redis-server"]
            async fn real() {
                LocalSet::new().run_until($name(Implementation::Real)).await;
            }
        }
    )*};
}

test_both_servers!(
    expiry_of_a_lease_is_published_and_aborts_a_transaction,
    kill_loses_what_was_not_saved,
    scan_returns_each_key_that_exists_throughout,
    random_members_come_from_the_set,
    subscriber_that_does_not_read_is_disconnected,
    inline_requests_need_the_password,
);

fn create_client(server: &Server, protocol: &str) -> Client {
    Client::open(format!("redis://:{PASSWORD}@{}/2?protocol={protocol}", server.address)).unwrap()
}

async fn connect_client(server: &Server) -> MultiplexedConnection {
    let configuration = redis::AsyncConnectionConfig::new().set_connection_timeout(None).set_response_timeout(None);
    create_client(server, "resp3").get_multiplexed_async_connection_with_config(&configuration).await.unwrap()
}

async fn expiry_of_a_lease_is_published_and_aborts_a_transaction(implementation: Implementation) {
    let server = Server::start(implementation, Persistence::Snapshots).await;
    let mut connection = connect_client(&server).await;
    cmd("CONFIG").arg(&["SET", "notify-keyspace-events", "Ex"]).exec_async(&mut connection).await.unwrap();
    let mut subscriber = create_client(&server, "resp2").get_async_pubsub().await.unwrap();
    subscriber.subscribe("__keyevent@2__:expired").await.unwrap();

    let acquire = |lifetime_ms| cmd("SET").arg(&["lease", "edge", "NX", "PX", lifetime_ms]).clone();
    let mut pipeline = pipe();
    pipeline.add_command(acquire("600000")).add_command(acquire("1")).pttl("lease");
    let (first, second, lifetime_ms): (bool, bool, u32) = pipeline.query_async(&mut connection).await.unwrap();
    assert!(first && !second && (500_000..=600_000).contains(&lifetime_ms), "{first} {second} {lifetime_ms}");

    let start = Instant::now();
    pipe().pexpire("lease", 300).cmd("WATCH").arg("lease").exec_async(&mut connection).await.unwrap();
    assert_eq!(subscriber.on_message().next().await.unwrap().get_payload_bytes(), b"lease");
    assert!(start.elapsed() >= Duration::from_millis(300));
    let result: Option<()> = pipe().atomic().set("lease", "late").query_async(&mut connection).await.unwrap();
    assert_eq!(result, None);
    assert_eq!(acquire("1000").query_async(&mut connection).await, Ok(true));
}

async fn kill_loses_what_was_not_saved(implementation: Implementation) {
    for (persistence, expected) in [(Persistence::Snapshots, [Some(1), None]), (Persistence::AppendOnly, [Some(2); 2])]
    {
        let mut server = Server::start(implementation, persistence).await;
        let mut connection = connect_client(&server).await;
        let mut pipeline = pipe();
        pipeline.set("first", 1).set_ex("expiring", 1, 600).cmd("SAVE").set("first", 2).set("second", 2);
        pipeline.exec_async(&mut connection).await.unwrap();
        server.kill_and_restart().await;
        assert!(connection.ping::<()>().await.is_err());
        let mut connection = connect_client(&server).await;
        assert_eq!(connection.mget(&["first", "second"]).await, Ok(expected));
        assert!((1..=600).contains(&connection.ttl::<_, i64>("expiring").await.unwrap()));
    }
}

async fn scan_returns_each_key_that_exists_throughout(implementation: Implementation) {
    let server = Server::start(implementation, Persistence::Snapshots).await;
    let mut connection = connect_client(&server).await;
    let expected = BTreeSet::from_iter((0..200).map(|index| format!("stream:{index}")));
    let pairs = Vec::from_iter(expected.iter().flat_map(|key| [(key.clone(), 1), (format!("other:{key}"), 1)]));
    connection.mset::<_, _, ()>(&pairs).await.unwrap();
    let (mut cursor, mut keys, mut page_count) = (0_u64, BTreeSet::new(), 0);
    while page_count == 0 || cursor != 0 {
        let page: Vec<String>;
        (cursor, page) =
            cmd("SCAN").arg(cursor).arg(&["MATCH", "stream:*"]).query_async(&mut connection).await.unwrap();
        keys.extend(page);
        pipe().del(format!("other:stream:{page_count}")).set(page_count, 1).exec_async(&mut connection).await.unwrap();
        page_count += 1;
    }
    assert!(keys == expected && page_count > 10, "{page_count} pages: {keys:?}");
}

async fn random_members_come_from_the_set(implementation: Implementation) {
    let server = Server::start(implementation, Persistence::Snapshots).await;
    let mut connection = connect_client(&server).await;
    connection.sadd::<_, _, ()>("set", &[1, 2, 3]).await.unwrap();
    let draws: Vec<u8> = cmd("SRANDMEMBER").arg("set").arg(-200).query_async(&mut connection).await.unwrap();
    assert_eq!((draws.len(), BTreeSet::from_iter(draws)), (200, [1, 2, 3].into()));
    let mut members: Vec<u8> = cmd("SPOP").arg("set").arg(2).query_async(&mut connection).await.unwrap();
    members.push(connection.spop("set").await.unwrap());
    members.sort();
    assert_eq!((members, connection.exists("set").await), (vec![1, 2, 3], Ok(false)));
}

async fn subscriber_that_does_not_read_is_disconnected(implementation: Implementation) {
    let server = Server::start(implementation, Persistence::Snapshots).await;
    let (mut connection, mut stream) = (connect_client(&server).await, server.connect_stream().await);
    stream.write_all(format!("AUTH {PASSWORD}\r\nSUBSCRIBE events\r\n").as_bytes()).await.unwrap();
    while stream.read_u8().await.unwrap() != b'1' {}
    let mut sent_mebibytes = 0;
    while connection.publish::<_, _, u8>("events", vec![0_u8; 1 << 20]).await.unwrap() == 1 && sent_mebibytes < 100 {
        sent_mebibytes += 1;
    }
    assert!((32..100).contains(&sent_mebibytes), "{sent_mebibytes}");
}

async fn inline_requests_need_the_password(implementation: Implementation) {
    let server = Server::start(implementation, Persistence::Snapshots).await;
    let (mut stream, mut replies) = (server.connect_stream().await, String::new());
    stream.write_all(b"AUTH wrong\r\n").await.unwrap();
    stream.write_all(format!("PING\r\n\r\nauth  {PASSWORD}\nPING\r\nQUIT\r\n").as_bytes()).await.unwrap();
    stream.read_to_string(&mut replies).await.unwrap();
    let (first_reply, replies) = replies.split_once("\r\n").unwrap();
    assert_eq!(first_reply, "-WRONGPASS invalid username-password pair or user is disabled.");
    assert_eq!(replies, "-NOAUTH Authentication required.\r\n+OK\r\n+PONG\r\n+OK\r\n");
}

#[tokio::test]
async fn request_that_is_not_simulated_ends_the_server() {
    let check_requests = async {
        for (request, expected) in [
            ("EVAL script 0", "the command EVAL"),
            ("ZRANGE key a b bylex", "ZRANGE with BYLEX"),
            ("ZADD key 0x10 a", "the hexadecimal number 0x10"),
            ("MULTI\nCLIENT TRACKING on\nEXEC", "CLIENT with TRACKING"),
            ("*1\r\n:1\r", "a request with an element that is no bulk string"),
        ] {
            let mut server = Server::start(Implementation::Simulated, Persistence::None).await;
            let mut stream = server.connect_stream().await;
            stream.write_all(format!("AUTH {PASSWORD}\n{request}\n").as_bytes()).await.unwrap();
            let Process::Task(task) = &mut server.process else { unreachable!() };
            let message = task.await.unwrap().unwrap_err().to_string();
            assert_eq!(message, format!("the Redis server does not simulate {expected}"));
        }
    };
    LocalSet::new().run_until(check_requests).await;
}
