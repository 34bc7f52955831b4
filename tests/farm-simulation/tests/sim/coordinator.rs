//! The model of a coordinator. It can be killed or paused before a commit, and between that and its response.

use crate::database::Database;
use crate::transport::{PORT, Request, read_message, write_message};
use relaysim_format::Bundle;
use relaysim_scheduler::{ExchangeRequest, ExchangeResponse};
use serde_json::{Value, json};
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::sleep;

type PendingExchange = (ExchangeRequest, oneshot::Sender<ExchangeResponse>);

pub async fn serve_requests(database: Rc<RefCell<Database>>) -> anyhow::Result<()> {
    let (listener, (sender, receiver)) = (TcpListener::bind(("0.0.0.0", PORT)).await?, mpsc::unbounded_channel());
    let accept_connections = async {
        spawn_local(commit_batches(database.clone(), receiver));
        loop {
            spawn_local(serve_request(listener.accept().await?.0, database.clone(), sender.clone()));
        }
    };
    LocalSet::new().run_until(accept_connections).await
}

async fn wait_for_database() {
    sleep(Duration::from_millis(fastrand::u64(..10))).await;
}

async fn commit_batches(database: Rc<RefCell<Database>>, mut receiver: mpsc::UnboundedReceiver<PendingExchange>) {
    let (mut batch, mut has_loaded_log) = (Vec::new(), false);
    while receiver.recv_many(&mut batch, usize::MAX).await > 0 {
        let (requests, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        wait_for_database().await;
        if !std::mem::replace(&mut has_loaded_log, true) || fastrand::u8(..50) == 0 {
            database.borrow_mut().ledger.restart_coordinator(fastrand::u64(..));
        }
        let responses = database.borrow_mut().exchange_leases(requests);
        wait_for_database().await;
        senders.into_iter().zip(responses).for_each(|(sender, response)| _ = sender.send(response));
    }
}

/// An error ends only the connection.
async fn serve_request(
    mut stream: TcpStream,
    database: Rc<RefCell<Database>>,
    exchange_sender: mpsc::UnboundedSender<PendingExchange>,
) -> anyhow::Result<()> {
    let response = match read_message(&mut stream).await? {
        Request::Exchange(request) => {
            let request_index = database.borrow_mut().record_request("POST /api/exchange", &request, Value::Null);
            let (sender, receiver) = oneshot::channel();
            exchange_sender.send((request, sender))?;
            let response = receiver.await?;
            database.borrow_mut().record_response(request_index, &response);
            json!(response)
        }
        Request::SaveBundle(key, bytes, origin) => {
            let summary = Bundle::decode(&bytes).expect("the worker has encoded it").summary;
            let failure = origin.map(|origin| origin.into_report(&key, &summary).expect("it is no usage error"));
            let description = failure.as_ref().map(|failure| {
                json!({ "lease_id": failure.task_id.lease_id, "seed": failure.task_id.seed, "execution": failure.execution })
            });
            let (request_line, digest) = (format!("PUT /bundles/{key}"), blake3::hash(&bytes).to_string());
            let request_index = database.borrow_mut().record_request(&request_line, &digest, json!(description));
            wait_for_database().await;
            database.borrow_mut().bundles.insert(key, bytes);
            wait_for_database().await;
            failure.into_iter().for_each(|failure| database.borrow_mut().record_failure(failure));
            wait_for_database().await;
            database.borrow_mut().record_response(request_index, &());
            Value::Null
        }
        Request::ReadSpec(id) => json!(database.borrow().specs[&id]),
        Request::ReadTrial(spec_digest, index) => json!(database.borrow().read_trial(&spec_digest, index)),
        Request::LoadBundle(key) => json!(database.borrow().bundles.get(&key)),
    };
    write_message(&mut stream, &response).await
}
