pub mod relay {
    pub async fn run(address: &str) -> std::io::Result<()> {
        let socket = tokio::net::UdpSocket::bind(address).await?;
        let mut buffer = [0; 1500];
        loop {
            let (length, peer) = socket.recv_from(&mut buffer).await?;
            socket.send_to(&buffer[..length], peer).await?;
        }
    }
}

pub mod viewer {
    use std::error::Error;
    use std::time::Duration;
    use tokio::{net::UdpSocket, task::JoinSet, time};

    pub async fn run(relay_address: &'static str, session_count: u32) -> Result<(), Box<dyn Error>> {
        let mut sessions = JoinSet::new();
        for session_id in 0..session_count {
            sessions.spawn(run_session(relay_address, session_id));
        }
        while let Some(result) = sessions.join_next().await {
            result??;
        }
        Ok(())
    }

    /// Sends one request a second until 120 echoes have arrived.
    async fn run_session(relay_address: &str, session_id: u32) -> std::io::Result<()> {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        let mut interval = time::interval(Duration::from_secs(1));
        let (mut buffer, mut echo_count) = ([0; 4], 0);
        while echo_count < 120 {
            tokio::select! {
                _ = interval.tick() => {
                    socket.send_to(&session_id.to_be_bytes(), relay_address).await?;
                }
                result = socket.recv_from(&mut buffer) => {
                    result?;
                    assert_eq!(u32::from_be_bytes(buffer), session_id);
                    echo_count += 1;
                }
            }
        }
        Ok(())
    }
}
