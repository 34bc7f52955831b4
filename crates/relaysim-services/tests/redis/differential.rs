//! Both servers answer random requests with the same bytes. `SEED_COUNT` selects more seeds.

use std::time::Duration;

use fastrand::Rng;
use relaysim_services::Persistence;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::LocalSet;
use tokio::time::timeout;

use crate::servers::{Implementation, PASSWORD, Server};

const REQUESTS_PER_SEED: usize = 2000;

/// A word with `?` is optional, `|` separates alternatives, and `+` joins words. [`VALUES`] defines those in lower case.
const DATA_TEMPLATES: &str = "
    SET key value NX|XX|IFEQ+value|IFNE+value? GET? KEEPTTL|PXAT+deadline|EXAT+deadline? KEEPTTL??; SET key value NX?? XX??
    GET key; GETDEL key; GETSET key value; GETEX key PERSIST|PXAT+deadline?; DELEX key IFEQ+value|IFNE+value?
    SETNX key value; MSET key value key? value?; MSETNX key value key+value?; MGET key key?; APPEND key value; STRLEN key
    INCR|DECR key; INCRBY|DECRBY key integer; SETEX|PSETEX key 0|-1|x value
    DEL|UNLINK|EXISTS|TOUCH key key?; TYPE|PERSIST|EXPIRETIME|PEXPIRETIME key; RENAME|RENAMENX key key; DBSIZE
    PEXPIREAT|EXPIREAT key deadline NX|XX|GT|LT? GT|LT??; EXPIRE|PEXPIRE key 0|-5|x; KEYS pattern; TTL|PTTL missing
    HSET|HMSET key value value value+value?; HSETNX key value value; HGET|HEXISTS key value; HDEL|HMGET key value value?
    HGETALL|HKEYS|HVALS|HLEN key; HINCRBY key value integer; HSCAN key 0 MATCH+pattern? NOVALUES?
    SADD key value value? value?; SREM|SMISMEMBER key value value?; SISMEMBER key value; SCARD|SMEMBERS key
    SINTER|SUNION|SDIFF key key? key?; SPOP|SRANDMEMBER missing 0|2|-1|x?
    ZADD key NX|XX? GT|LT|NX?? CH? INCR?? score value score+value?; ZADD key score value score value score value
    ZINCRBY key score value; ZSCORE key value; ZMSCORE|ZREM key value value?; ZCARD key; ZRANK|ZREVRANK key value WITHSCORE?
    ZRANGE key integer integer REV? WITHSCORES? LIMIT+integer+integer??; ZREVRANGE key integer integer WITHSCORES?
    ZRANGE key bound bound BYSCORE REV? LIMIT+integer+integer? WITHSCORES?; ZCOUNT|ZREMRANGEBYSCORE key bound bound
    ZRANGEBYSCORE|ZREVRANGEBYSCORE key bound bound WITHSCORES? LIMIT+integer+integer?; ZREMRANGEBYRANK key integer integer
    ZPOPMIN|ZPOPMAX key 0|1|2|-1|x?; ZSCAN key 0 MATCH+pattern?
    ZADD large score long|value; ZINCRBY large score value; ZRANGE large 0 -1 WITHSCORES; DEL large
    MULTI; EXEC; EXEC; EXEC; DISCARD; WATCH key key?; UNWATCH; GET|HSET|EXEC|PING key+key+key?; SELECT 0|0|0|1|16|x|4294967296
    PING|ECHO value; PUBLISH key value; PUBSUB NUMPAT|CHANNELS+pattern|NUMSUB+key; FLUSHDB|FLUSHALL?? ASYNC?
    CLIENT GETNAME|SETNAME+value; CONFIG GET notify-keyspace-events; AUTH default? secret";
const SUBSCRIBER_TEMPLATES: &str = "
    SUBSCRIBE key key?; PSUBSCRIBE channel; UNSUBSCRIBE|PUNSUBSCRIBE key|channel; PING value?; GET key";

const VALUES: &[(&str, &str)] = &[
    ("key", "a|b|c|d|ab|a-"),
    ("value", "x|y|z|1|2|-3|10|07||9223372036854775807"),
    ("long", "a-member-of-more-than-64-bytes-gives-its-sorted-set-another-encoding"),
    ("integer", "0|0|1|1|2|5|-1|-1|-2|-9|x|9223372036854775807|-9223372036854775808"),
    (
        "score",
        "0|1|1|2|-1|1.5|0.1|0.2|inf|-inf|1e17|1.25e19|1e30|1e-5|1.5e-7|1e-9|123456.789e-9|nan|x|-0|-0|1e400|1e-400|0e9|| 1",
    ),
    ("bound", "0|1|(1|2|(2|-1|-inf|inf|(inf|x|(|| 1|1e400|(1e-400"),
    ("deadline", "4000000000000|4000000000499|4000000000500|5000000000000|1|0|x|9223372036854775807"),
    ("pattern", "*|a*|?|[ab]|[^a]*|[a-c]*|[c-a]|*b|a\\-|a[-]|[a|**?|[x-z0-9]|\\"),
    ("channel", "a*|?|[ab]|*b"),
];

fn draw_request(rng: &mut Rng, templates: &'static str) -> Vec<&'static str> {
    let templates = Vec::from_iter(templates.trim().split([';', '\n']));
    let mut request = Vec::new();
    for word in templates[rng.usize(..templates.len())].split_whitespace() {
        let alternatives = word.trim_end_matches('?');
        if rng.u8(..[1, 2, 8][word.len() - alternatives.len()]) == 0 {
            for name in rng.choice(Vec::from_iter(alternatives.split('|'))).unwrap().split('+') {
                let values = VALUES.iter().find(|values| values.0 == name).map_or(name, |values| values.1);
                request.extend(rng.choice(Vec::from_iter(values.split('|'))));
            }
        } else if request.is_empty() {
            return vec!["PING"];
        }
    }
    request
}

struct Connection(BufReader<TcpStream>);

/// The first line of a reply with the payload of a string, and its elements.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Frame(String, Vec<Frame>);

impl Connection {
    async fn send_request(&mut self, request: &[&str]) {
        let arguments = String::from_iter(request.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())));
        self.0.write_all(format!("*{}\r\n{arguments}", request.len()).as_bytes()).await.unwrap();
    }

    async fn read_frame(&mut self) -> Frame {
        let mut frame = Frame(String::new(), Vec::new());
        timeout(Duration::from_mins(5), self.0.read_line(&mut frame.0)).await.expect("a reply is missing").unwrap();
        match frame.0.split_at_checked(1).map(|(marker, length)| (marker, length.trim().parse::<u64>())) {
            Some(("$" | "=", Ok(length))) => {
                _ = (&mut self.0).take(length + 2).read_to_string(&mut frame.0).await.unwrap()
            }
            Some((marker @ ("*" | "~" | ">" | "%"), Ok(length))) => {
                for _ in 0..length << u8::from(marker == "%") {
                    frame.1.push(Box::pin(self.read_frame()).await);
                }
            }
            line => assert!(line.is_some(), "the connection has ended"),
        }
        frame
    }

    /// Returns the frames up to the reply to a new `PING`.
    async fn read_pending_frames(&mut self) -> Vec<Frame> {
        self.send_request(&["PING", "last"]).await;
        let mut frames = Vec::new();
        loop {
            match self.read_frame().await {
                frame if frame.1.last().unwrap_or(&frame).0.ends_with("last\r\n") => return frames,
                frame => frames.push(frame),
            }
        }
    }
}

/// Sorts the elements of a reply whose order Redis does not specify.
fn normalize_frame(mut frame: Frame, request: &[&str]) -> Frame {
    if ["KEYS", "SINTER", "SUNION", "SDIFF", "SMEMBERS"].contains(&request[0]) || request.contains(&"CHANNELS") {
        frame.1.sort();
    }
    frame
}

/// Returns what each connection has received after each step, with that step's request.
async fn record_session(server: &Server, seed: u64) -> Vec<(Vec<&'static str>, String)> {
    let (mut rng, mut connections) = (Rng::with_seed(seed), Vec::new());
    for _ in 0..4 {
        let mut connection = Connection(BufReader::new(server.connect_stream().await));
        connection.0.get_ref().set_nodelay(true).unwrap();
        connection.send_request(&["HELLO", ["2", "3"][rng.usize(..2)], "AUTH", "default", PASSWORD]).await;
        connection.send_request(&["CONFIG", "SET", "notify-keyspace-events", "KEA"]).await;
        connection.read_pending_frames().await;
        connections.push(connection);
    }
    let [clients @ .., subscriber, observer] = &mut connections[..] else { unreachable!() };
    observer.send_request(&["PSUBSCRIBE", "__key*"]).await;
    observer.read_pending_frames().await;

    let (mut steps, mut queued_requests) = (Vec::new(), [Vec::new(), Vec::new()]);
    for _ in 0..REQUESTS_PER_SEED {
        let (index, is_subscription) = (rng.usize(..clients.len()), rng.u8(..20) == 0);
        let request = draw_request(&mut rng, if is_subscription { SUBSCRIBER_TEMPLATES } else { DATA_TEMPLATES });
        let mut reply = None;
        if is_subscription {
            subscriber.send_request(&request).await;
        } else {
            clients[index].send_request(&request).await;
            let mut frame = normalize_frame(clients[index].read_frame().await, &request);
            if frame.0 == "+QUEUED\r\n" {
                queued_requests[index].push(request.clone());
            } else if request[0] == "EXEC" || request == ["DISCARD"] {
                let results = frame.1.into_iter().zip(queued_requests[index].drain(..));
                frame.1 = results.map(|(frame, request)| normalize_frame(frame, &request)).collect();
            }
            reply = Some(frame);
        }
        let mut messages = subscriber.read_pending_frames().await;
        messages.sort();
        steps.push((request, format!("{reply:?} {messages:?} {:?}", observer.read_pending_frames().await)));
    }
    steps
}

#[tokio::test]
#[ignore = "needs redis-server"]
async fn random_requests_get_the_replies_and_notifications_of_the_real_server() {
    let compare_sessions = async {
        for seed in 0..std::env::var("SEED_COUNT").map_or(4, |count| count.parse().unwrap()) {
            let [real, simulated] =
                [Implementation::Real, Implementation::Simulated].map(|implementation| async move {
                    record_session(&Server::start(implementation, Persistence::Snapshots).await, seed).await
                });
            let (expected, actual) = tokio::join!(real, simulated);
            if let Some(index) = (0..REQUESTS_PER_SEED).find(|&index| expected[index] != actual[index]) {
                let requests = Vec::from_iter(expected[index.saturating_sub(5)..=index].iter().map(|step| &step.0));
                panic!(
                    "seed {seed}, after {requests:?}:\nexpected {}\nactual   {}",
                    expected[index].1, actual[index].1
                );
            }
        }
    };
    LocalSet::new().run_until(compare_sessions).await;
}
