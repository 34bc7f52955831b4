//! The socket of one client.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use redis_protocol::resp2::decode::decode_bytes_mut;
use redis_protocol::resp2::types::BytesFrame;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::server::{ClientId, Server};
use crate::platform::fail_unsupported;

/// The default `tcp-keepalive`.
const KEEPALIVE_TIME: Duration = Duration::from_secs(300);
const KEEPALIVE_PROBE_COUNT: u32 = 3;
const READ_SIZE_BYTES: usize = 16 << 10;

/// Fails only for a request that is not simulated.
pub(super) async fn serve_connection(mut stream: TcpStream, server: Rc<RefCell<Server>>) -> io::Result<()> {
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_retries(KEEPALIVE_PROBE_COUNT);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_TIME / KEEPALIVE_PROBE_COUNT))?;
    stream.set_nodelay(true)?;
    let client_id = server.borrow_mut().add_client();
    let result = exchange_messages(&mut stream, &server, client_id).await;
    server.borrow_mut().remove_client(client_id);
    result.map_err(|request| fail_unsupported(format!("the Redis server does not simulate {request}")))
}

/// Like Redis, this reads on while replies are unsent, so a client can write a long pipeline before it reads.
async fn exchange_messages(stream: &mut TcpStream, server: &RefCell<Server>, id: ClientId) -> Result<(), String> {
    let output_event = server.borrow_mut().get_client(id).output_event.clone();
    let (mut reader, mut writer) = stream.split();
    let (mut input, mut output) = (BytesMut::new(), Bytes::new());
    loop {
        let is_closing = {
            let mut server = server.borrow_mut();
            while !server.get_client(id).is_closing
                && let Some(request) = take_request(&mut input)?
            {
                server.handle_request(id, request)?;
            }
            let client = server.get_client(id);
            if output.is_empty() {
                output = client.output.split().freeze();
            }
            if client.exceeds_output_limit(output.len()) || client.is_closing && output.is_empty() {
                return Ok(());
            }
            client.is_closing
        };
        input.reserve(READ_SIZE_BYTES);
        let result = tokio::select! {
            biased;
            result = writer.write_buf(&mut output), if !output.is_empty() => result,
            result = reader.read_buf(&mut input), if !is_closing => result,
            () = output_event.notified() => continue,
        };
        if matches!(result, Ok(0) | Err(_)) {
            return Ok(());
        }
    }
}

/// Removes a complete request from `input`. Redis ignores an empty one.
fn take_request(input: &mut BytesMut) -> Result<Option<Vec<Bytes>>, String> {
    if input.first().is_some_and(|&byte| byte != b'*') {
        return take_inline_request(input);
    }
    // A copy of each argument keeps a stored value from holding the whole buffer.
    let copy_argument = |frame| match frame {
        BytesFrame::BulkString(bytes) => Ok(Bytes::copy_from_slice(&bytes)),
        _ => Err("a request with an element that is no bulk string".to_owned()),
    };
    match decode_bytes_mut(input).map_err(|error| format!("a request that is not valid RESP ({error})"))? {
        Some((BytesFrame::Array(frames), ..)) => {
            frames.into_iter().map(copy_argument).collect::<Result<_, _>>().map(Some)
        }
        frame => Ok(frame.map(|_| Vec::new())),
    }
}

/// Health checks send such a line.
fn take_inline_request(input: &mut BytesMut) -> Result<Option<Vec<Bytes>>, String> {
    let Some(length) = input.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
    if input[..length].iter().any(|byte| b"\"'".contains(byte) || !byte.is_ascii()) {
        return Err("an inline request with quotes or binary data, such as a TLS handshake".into());
    }
    let words = input[..length].split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let request = words.map(Bytes::copy_from_slice).collect();
    input.advance(length + 1);
    Ok(Some(request))
}
